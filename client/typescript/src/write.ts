import type { MessageInitShape } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { readClockMs } from "./clock.js";
import { isCertificateError, isTransient, isWireError } from "./errors.js";
import { type Cell, type Write, type WriteRequest, WriteRequestSchema, type WriteResponse, type WriteResult, type WriteSchema } from "./gen/sheaf/v1/sheaf_pb.js";
import { type CallOptions, type Router, copyRequest } from "./router.js";
import type { Service } from "./transport.js";
import { waitWithTimeout } from "./wait.js";

export type WriteInit = MessageInitShape<typeof WriteSchema>;

/** Half of the time after which a tile forgets a producer. A retry with a forgotten ID cannot learn its outcome. */
const maxProducerIdleMs = 5 * 60_000;
/** How long a refused write waits for the answers to its redirected attempts, without which its outcome is unknown. */
const lateAnswerTimeoutMs = 500;

/** The error of every failed write. */
export class WriteFailure extends Error {
  override readonly name = "WriteFailure";
  readonly code: Code;

  constructor(
    /** "refused" if no attempt had any effect; "unknown" if the request has taken, or may still take, effect entirely or not at all. */
    readonly outcome: "refused" | "unknown",
    cause: ConnectError,
  ) {
    super(`${outcome === "refused" ? "write refused" : "write outcome unknown"}: ${cause.message}`, { cause });
    this.code = cause.code;
  }
}

/** Returns a write of value: a bigint for an integer field, a number for a number field, or a string for a text field. */
export function createPut(strip: string, field: string, key: string, value: bigint | number | string, precondition?: WriteInit["precondition"]): WriteInit {
  switch (typeof value) {
    case "bigint":
      return { strip, field, key, precondition, value: { kind: { case: "integer", value } } };
    case "number":
      return { strip, field, key, precondition, value: { kind: { case: "number", value } } };
    case "string":
      return { strip, field, key, precondition, value: { kind: { case: "text", value } } };
    default:
      throw new TypeError(`the value of key "${key}" has the type ${value === null ? "null" : typeof value}, expected a bigint, a number or a string`);
  }
}

export function createDelete(strip: string, field: string, key: string, precondition?: WriteInit["precondition"]): WriteInit {
  return { strip, field, key, precondition, delete: true };
}

/** Returns a write that changes nothing, and fails its request unless the key meets precondition. */
export function createCheck(strip: string, field: string, key: string, precondition: WriteInit["precondition"]): WriteInit {
  return { strip, field, key, precondition, checkOnly: true };
}

/** Returns the precondition that the key is still as in cell, or absent if cell is undefined. */
export function createPrecondition(cell: Cell | undefined): WriteInit["precondition"] {
  return { versions: (cell ? [cell, ...cell.conflicts] : []).flatMap((sibling) => sibling.version ?? []) };
}

/** The refusals that the tile's confirmed owner sends only if the sequence has not committed these writes. */
const conclusiveCodes = [Code.FailedPrecondition, Code.Aborted, Code.AlreadyExists];

/** A tile's final refusal of a producer ID. The tile has forgotten the ID, or an earlier tile with its name may have known it. */
interface Expiry {
  /** The lowest that a new ID should have. */
  minIssueTime: bigint;
  /** The least age of a request that may have committed under the refused ID. */
  ageMs: number;
}

function parseExpiry({ code, metadata, rawMessage }: ConnectError): Expiry | undefined {
  if (code !== Code.OutOfRange) {
    return undefined;
  }
  const minIssueTime = metadata.get("Sheaf-Min-Producer-Stamp") ?? "";
  if (/^\d+$/.test(minIssueTime)) {
    return { minIssueTime: BigInt(minIssueTime), ageMs: Number(metadata.get("Sheaf-Expiry-Age-Ms")) };
  }
  // A node of cluster version 5 has both numbers only in its message.
  const watermark = /use a new ID with a stamp above (\d+)$/.exec(rawMessage)?.[1];
  const ageMs = Number(/requests sent at least (\d+) ms ago/.exec(rawMessage)?.[1] ?? Infinity);
  return watermark === undefined ? undefined : { minIssueTime: BigInt(watermark) + 1n, ageMs };
}

/** Reports whether error comes from the tile that decides a claim, and not from the called one. */
function isForwardedClaim(error: ConnectError): boolean {
  return error.metadata.get("Sheaf-Forwarded-Claim") === "true";
}

/** Reports whether error may say that request, which has an exclusiveStrip, is no claim. For checks alone, the deciding tile says so. */
function mayRefuseAsNoClaim(request: WriteRequest, error: ConnectError): boolean {
  return error.code === Code.InvalidArgument && (!isForwardedClaim(error) || listChanges(request).length === 0);
}

/** Reports whether error is the final refusal of a producer, none of whose requests of the last elapsedMs can have committed. */
function isConclusiveExpiry(error: ConnectError, elapsedMs: number): boolean {
  // The margin allows for clocks with different rates.
  return elapsedMs + elapsedMs / 16 < (parseExpiry(error)?.ageMs ?? 0);
}

/**
 * The attempts of one request. A refusal covers only its own attempt. A browser or a proxy may deliver an attempt twice
 * and pass on only the second answer, so a transient refusal does not even cover that.
 */
class WriteAttempts {
  #unrefusedCount = 0;
  #hasInconclusiveRefusal = false;
  #hasConclusiveRefusal = false;
  #completion: Promise<unknown> = Promise.resolve();
  /** The state of the request's withdrawal, which overrides what its attempts have shown. */
  withdrawal: "none" | "started" | "committed" = "none";
  /** A result of readClockMs that precedes the first attempt under the present ID. */
  startTime = readClockMs();

  get mayHaveCommitted(): boolean {
    if (this.withdrawal !== "none") {
      return this.withdrawal === "started";
    }
    return this.#unrefusedCount > 0 || (this.#hasInconclusiveRefusal && !this.#hasConclusiveRefusal);
  }

  /** Precedes the attempts under another ID, once none of the earlier ones can commit. */
  reset(): void {
    this.#unrefusedCount = 0;
    this.#hasInconclusiveRefusal = false;
    this.#hasConclusiveRefusal = false;
    this.withdrawal = "none";
    this.startTime = readClockMs();
  }

  sendAttempt(service: Service, request: WriteRequest, options: CallOptions): Promise<WriteResponse> {
    const earlierCompletion = this.#completion;
    const sendTime = readClockMs();
    this.#unrefusedCount++;
    const response = service.write(request, options).catch(async (cause: unknown) => {
      const error = ConnectError.from(cause);
      if (error.metadata.get("Sheaf-Outcome") === "refused") {
        this.#unrefusedCount--;
        // While the tokens are replaced, one node may reject a token that another has accepted.
        this.#hasInconclusiveRefusal ||= isTransient(error) || [Code.Unauthenticated, Code.NotFound].includes(error.code) || (error.code === Code.OutOfRange && !isConclusiveExpiry(error, readClockMs() - sendTime));
        this.#hasConclusiveRefusal ||= conclusiveCodes.includes(error.code);
      } else if (isCertificateError(error)) {
        this.#unrefusedCount--;
      }
      if (isWireError(error) && !isTransient(error)) {
        await waitWithTimeout(earlierCompletion, lateAnswerTimeoutMs, options.signal);
      }
      throw cause;
    });
    this.#completion = Promise.allSettled([earlierCompletion, response]);
    return response;
  }
}

/**
 * Takes the failure of request. After a failed precondition or an unknown name, a copy that a browser or a proxy has sent may still be in transit,
 * and commit once the key matches or the name exists. It may also have committed before the name was removed.
 * The same sequence without writes rules that out, or finds that the copy has committed.
 *
 * isOrdinary reports that the request is known to be no claim. The tile may still expire its ID for a field that was exclusive, with the
 * mark of a claim. That expiry rules out no request of another field, but the withdrawal does.
 */
async function withdrawRequest(request: WriteRequest, cause: unknown, isOrdinary: boolean, attempts: WriteAttempts, send: (message: WriteRequest) => Promise<WriteResponse>): Promise<WriteResponse> {
  const error = ConnectError.from(cause);
  const { code } = error;
  const hasFailedPrecondition = code === Code.FailedPrecondition && request.writes.some((write) => write.precondition);
  // The called tile cannot rule out a forwarded claim. Its deciding tile has committed a failed precondition, which has that effect.
  const needsWithdrawal = isForwardedClaim(error)
    ? isOrdinary && parseExpiry(error) !== undefined
    : hasFailedPrecondition || (code === Code.NotFound && attempts.mayHaveCommitted);
  if (!needsWithdrawal) {
    throw cause;
  }
  attempts.withdrawal = "started";
  try {
    await send({ ...request, writes: [] });
  } catch (failure) {
    if (ConnectError.from(failure).code === Code.AlreadyExists) {
      return send(request);
    }
    // The expiry of the whole ID rules out every copy too.
    if (isOrdinary && isConclusiveExpiry(ConnectError.from(failure), readClockMs() - attempts.startTime)) {
      attempts.withdrawal = "committed";
    }
    throw failure;
  }
  attempts.withdrawal = "committed";
  throw cause;
}

function drawProducerName(): string {
  return Array.from(crypto.getRandomValues(new Uint32Array(3)), (word) => word.toString(36)).join("-");
}

function findHighest(...values: bigint[]): bigint {
  return values.reduce((highest, value) => (value > highest ? value : highest));
}

/** One producer ID. */
class Producer {
  readonly #issueTime: bigint;
  #sequence = 0n;
  /** The wall time of the last commit, or undefined if a request has been sent since. */
  idleSince: number | undefined;
  /** The fields, by strip, that a request of unknown outcome may still write. */
  readonly #openFields = new Map<string, Set<string>>();
  /** The results of formatField for which the ID has expired. The called tile and each deciding tile decide that separately. */
  readonly #expiredFields = new Set<string>();

  constructor(
    minIssueTime = 0n,
    /** Unless it is "", the tile refuses each request of this ID that is no claim on that strip. */
    readonly exclusiveStrip = "",
    private readonly name = drawProducerName(),
  ) {
    this.#issueTime = findHighest(BigInt(Date.now()), minIssueTime);
  }

  get hasOpenAttempts(): boolean {
    return this.#openFields.size > 0;
  }

  get isIdle(): boolean {
    return !this.hasOpenAttempts && this.idleSince !== undefined && Date.now() - this.idleSince > maxProducerIdleMs;
  }

  assignSequence(request: WriteRequest): void {
    request.producerId = `@${this.#issueTime}:${this.name}`;
    request.sequence = ++this.#sequence;
    request.exclusiveStrip = this.exclusiveStrip;
    this.idleSince = undefined;
  }

  createSuccessor(minIssueTime: bigint): Producer {
    return new Producer(findHighest(minIssueTime, this.#issueTime + 1n), this.exclusiveStrip, this.name);
  }

  /** Reports whether a request of unknown outcome may still write a field of changes. */
  mayOverwrite(changes: Write[]): boolean {
    return changes.some(({ strip, field }) => this.#openFields.get(strip)?.has(field));
  }

  /** Reports whether changes need this ID to rule out an earlier request on their strip. */
  isRequiredFor(changes: Write[]): boolean {
    return changes.some(({ strip }) => this.#openFields.has(strip)) && !changes.some((write) => this.#expiredFields.has(formatField(write)));
  }

  /** Follows a commit or an expiry at the tile that counts all requests of this ID. */
  clearOpenAttempts(): void {
    this.#openFields.clear();
  }

  recordOutcome(changes: Write[], outcome: "committed" | "expired" | "unknown"): void {
    for (const write of changes) {
      const fields = this.#openFields.get(write.strip) ?? new Set();
      if (outcome === "unknown") {
        this.#openFields.set(write.strip, fields.add(write.field));
      } else if (fields.delete(write.field) && fields.size === 0) {
        this.#openFields.delete(write.strip);
      }
      if (outcome === "expired") {
        this.#expiredFields.add(formatField(write));
      }
    }
  }
}

function formatField({ strip, field }: Write): string {
  return JSON.stringify([strip, field]);
}

function listChanges({ writes }: WriteRequest): Write[] {
  return writes.filter((write) => !write.checkOnly);
}

/** Returns the writes that make request a claim if one of them has an exclusive field. */
function listClaimCandidates(request: WriteRequest): Write[] {
  const changes = listChanges(request);
  return changes.length > 0 ? changes : request.writes;
}

/**
 * Sends the requests of one tile one at a time, with one producer. The tile never applies a sequence below a
 * committed one, so a request that failed with an unknown outcome cannot overtake a later one.
 *
 * The deciding tile of a claim counts its sequence instead. Once that tile refuses the producer as expired, the strip's claims get
 * one of their own, since a new ID would end the order of the other requests. Likewise, an ID that only the called tile refuses
 * stays in use for the claims that must rule out one of its attempts.
 *
 * An exclusive field may be removed, and added again as an ordinary one. The requests of a producer of claims therefore have an
 * exclusiveStrip, so that none commits as an ordinary request. After that refusal, the request is sent again under the other producers.
 */
export class TileWriter {
  /** The session of the last committed request, or "". */
  session = "";
  #producer = new Producer();
  #formerProducers: Producer[] = [];
  /** The producers of claims by strip, and the fields that their requests have shown to be exclusive. */
  readonly #claimProducers = new Map<string, Producer>();
  readonly #exclusiveFields = new Set<string>();
  #queueEnd: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly router: Router,
    private readonly tile: string,
  ) {}

  write(writes: WriteInit[], signal: AbortSignal | undefined): Promise<WriteResult[]> {
    const results = this.#writeAfter(this.#queueEnd, writes, signal);
    const previousEnd = this.#queueEnd;
    this.#queueEnd = results.catch(() => previousEnd);
    return results;
  }

  async #writeAfter(predecessor: Promise<unknown>, writes: WriteInit[], signal: AbortSignal | undefined): Promise<WriteResult[]> {
    const { retryTimeoutMs } = this.router;
    const deadline = performance.now() + retryTimeoutMs;
    const attempts = new WriteAttempts();
    try {
      const request = copyRequest(WriteRequestSchema, { tile: this.tile, writes });
      if (!(await waitWithTimeout(predecessor.then(() => true), retryTimeoutMs, signal))) {
        throw new ConnectError(`earlier writes to tile "${this.tile}" took more than retryTimeoutMs (${retryTimeoutMs})`, Code.DeadlineExceeded);
      }
      return await this.#sendRequest(request, attempts, deadline, signal);
    } catch (cause) {
      throw new WriteFailure(attempts.mayHaveCommitted ? "unknown" : "refused", ConnectError.from(cause));
    }
  }

  async #sendRequest(request: WriteRequest, attempts: WriteAttempts, deadline: number, signal: AbortSignal | undefined, mayBeClaim = true): Promise<WriteResult[]> {
    const producer = this.#chooseProducer(request, mayBeClaim);
    const isOrdinary = !mayBeClaim && listChanges(request).length > 0;
    for (const claimProducer of this.#claimProducers.values()) {
      if (claimProducer !== producer && claimProducer.mayOverwrite(listChanges(request))) {
        await this.#sendFence(claimProducer, deadline, signal);
        claimProducer.clearOpenAttempts();
      }
    }
    producer.assignSequence(request);
    try {
      const send = (message: WriteRequest) => this.router.callWithRetries(this.tile, (service, options) => attempts.sendAttempt(service, message, options), { signal, deadline });
      const response = await send(request).catch((cause: unknown) => withdrawRequest(request, cause, isOrdinary, attempts, send));
      this.session = response.session || this.session;
      producer.idleSince = Date.now();
      producer.recordOutcome(listChanges(request), "committed");
      if (!mayBeClaim) {
        listClaimCandidates(request).forEach(({ field }) => this.#exclusiveFields.delete(field));
      }
      return response.results;
    } catch (cause) {
      const error = ConnectError.from(cause);
      const expiry = parseExpiry(error);
      if (producer.exclusiveStrip !== "" && mayRefuseAsNoClaim(request, error) && !attempts.mayHaveCommitted) {
        return this.#sendRequest(request, attempts, deadline, signal, false);
      }
      if (expiry === undefined) {
        producer.recordOutcome(attempts.mayHaveCommitted ? listChanges(request) : [], "unknown");
        throw cause;
      }
      const isClaimExpiry = isForwardedClaim(error) && !isOrdinary;
      if (isClaimExpiry && producer.mayOverwrite(listChanges(request))) {
        // The called tile may have expired the ID for only some fields of this claim, and still forward an abandoned claim of another.
        await this.#sendFence(producer, deadline, signal, request.writes[0]?.strip);
      }
      producer.recordOutcome(listChanges(request), "expired");
      if (isClaimExpiry) {
        this.#separateClaims(request, producer, expiry.minIssueTime);
      } else {
        const successor = producer.createSuccessor(expiry.minIssueTime);
        if (isForwardedClaim(error)) {
          // If the field is exclusive again, its deciding tile may have advised an ID that is invalid for all other requests.
          await this.#sendFence(successor, deadline, signal);
        }
        this.#replaceProducer(producer, successor);
      }
      // A new ID would apply the request twice if an earlier attempt has committed.
      if (attempts.mayHaveCommitted || performance.now() >= deadline || (isClaimExpiry && !mayBeClaim)) {
        throw cause;
      }
      attempts.reset();
      return this.#sendRequest(request, attempts, deadline, signal, mayBeClaim);
    }
  }

  /** Sends a request without writes. It returns once the tile that counts it has committed it, or has expired producer. */
  async #sendFence(producer: Producer, deadline: number, signal: AbortSignal | undefined, exclusiveStrip = producer.exclusiveStrip): Promise<void> {
    const fence = copyRequest(WriteRequestSchema, { tile: this.tile });
    producer.assignSequence(fence);
    fence.exclusiveStrip = exclusiveStrip;
    try {
      await this.router.callWithRetries(this.tile, (service, options) => service.write(fence, options), { signal, deadline });
    } catch (cause) {
      if (parseExpiry(ConnectError.from(cause)) === undefined) {
        throw cause;
      }
    }
    producer.idleSince = Date.now();
  }

  #chooseProducer(request: WriteRequest, mayBeClaim: boolean): Producer {
    const changes = listChanges(request);
    this.#formerProducers = this.#formerProducers.filter((producer) => producer.hasOpenAttempts);
    const claim = mayBeClaim ? listClaimCandidates(request).find((write) => this.#exclusiveFields.has(write.field)) : undefined;
    const present = (claim && this.#claimProducers.get(claim.strip)) ?? this.#producer;
    // Only a producer of claims can be fenced, since only its counting tile is known.
    const chosen =
      [...this.#formerProducers, this.#producer].find((producer) => producer.mayOverwrite(changes)) ??
      [...this.#formerProducers, present, this.#producer].find((producer) => producer.isRequiredFor(changes)) ??
      present;
    return chosen.isIdle ? this.#replaceProducer(chosen, chosen.createSuccessor(0n)) : chosen;
  }

  /** Puts successor wherever producer is in use, and returns it. */
  #replaceProducer(producer: Producer, successor: Producer): Producer {
    if (producer.exclusiveStrip === "" && !this.#formerProducers.includes(producer)) {
      this.#formerProducers.push(producer);
    }
    if (producer === this.#producer) {
      this.#producer = successor;
    }
    for (const [strip, claimProducer] of this.#claimProducers) {
      if (claimProducer === producer) {
        this.#claimProducers.set(strip, successor);
      }
    }
    return successor;
  }

  /** Makes #chooseProducer find another producer than expired, which the request's deciding tile has refused. */
  #separateClaims(request: WriteRequest, expired: Producer, minIssueTime: bigint): void {
    const strip = request.writes[0]?.strip ?? "";
    for (const write of listClaimCandidates(request)) {
      this.#exclusiveFields.add(write.field);
    }
    // The strip's present producer may have an open attempt. A new one has a new name, since the issue time may have to fall.
    if ((this.#claimProducers.get(strip) ?? expired) === expired) {
      this.#claimProducers.set(strip, new Producer(minIssueTime, strip));
    }
  }
}
