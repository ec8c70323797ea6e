export { Code, ConnectError } from "@connectrpc/connect";
export { Client } from "./client.js";
export * from "./gen/sheaf/v1/changes_pb.js";
export * from "./gen/sheaf/v1/sheaf_pb.js";
export type { CallOptions, ClientOptions } from "./router.js";
export { applyEvent, formatCellKey, formatSubject } from "./watch.js";
export { createCheck, createDelete, createPrecondition, createPut, WriteFailure, type WriteInit } from "./write.js";
