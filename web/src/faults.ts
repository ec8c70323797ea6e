// The fault controls, which exist only on the port of `sheaf dev`. They depend on no node.

import { createElement, findElement, updateChildren, type Child } from "./dom";
import { getToken } from "./token";

const faultsPath = "/dev/faults";
const refreshIntervalMs = 1000;
const listTimeoutMs = 5000;
/** A message describes one instant. The list of active faults shows what still holds. */
const messageDurationMs = 10_000;

/** Empty to let `sheaf dev` choose. */
export interface FaultTarget {
  tile?: string;
  node?: string;
}

interface ActiveFaults {
  cutNodes?: string[];
  pausedNodes?: string[];
  killedMachines?: string[];
}

export class FaultControls {
  private readonly panel = findElement("faults");
  private readonly message = findElement("fault-message");
  private target: FaultTarget = {};
  private messageTimer = 0;
  private readonly pendingActions = new Set<string>();

  constructor(
    private readonly onApplied: () => void,
    private readonly onRejection: (token: string) => void,
  ) {
    this.panel.onclick = (event) => {
      const button = (event.target as HTMLElement).closest("button");
      // The second click of a double click would inject another fault at another random node.
      if (button !== null && event.detail <= 1) void this.applyFault(button.value, button.dataset.machine);
    };
    void this.pollActiveFaults();
  }

  setTarget(target: FaultTarget): void {
    this.target = target;
    updateChildren(findElement("fault-target"), [target.node === undefined ? "at a random node" : `at node ${target.node}`]);
  }

  private async pollActiveFaults(): Promise<void> {
    while (document.hidden || (await this.refreshActiveFaults())) await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
  }

  /** Returns false if the page was not served by `sheaf dev`. */
  private async refreshActiveFaults(): Promise<boolean> {
    const token = getToken();
    let children: Child[] = [createElement("p", "note", "The active faults are unknown.")];
    try {
      const response = await fetch(faultsPath, { headers: createHeaders(token), signal: AbortSignal.timeout(listTimeoutMs) });
      if (response.status === 404) {
        this.panel.hidden = true;
        return false;
      }
      if (response.status === 401) this.onRejection(token);
      if (response.ok) [children, this.panel.hidden] = [renderActiveFaults(await response.json()), false];
    } catch {
      // The next refresh tries again.
    }
    updateChildren(findElement("active-faults"), children);
    return true;
  }

  private showMessage(text: string, isError: boolean): void {
    clearTimeout(this.messageTimer);
    this.message.classList.toggle("error", isError);
    this.message.textContent = text;
  }

  private async applyFault(action: string, machine: string | undefined): Promise<void> {
    if (this.pendingActions.has(action)) return;
    this.pendingActions.add(action);
    this.showMessage("Applying…", false);
    try {
      const response = await fetch(faultsPath, {
        method: "POST",
        headers: { "Content-Type": "application/json", ...createHeaders(getToken()) },
        body: JSON.stringify({ action, machine, ...this.target }),
      });
      this.showMessage(await response.text(), !response.ok);
    } catch (cause) {
      this.showMessage(`sheaf dev did not answer: ${cause}`, true);
    }
    this.messageTimer = window.setTimeout(() => this.showMessage("", false), messageDurationMs);
    this.pendingActions.delete(action);
    this.onApplied();
    await this.refreshActiveFaults();
  }
}

function createHeaders(token: string): Record<string, string> {
  return token === "" ? {} : { Authorization: `Bearer ${token}` };
}

function renderActiveFaults({ cutNodes = [], pausedNodes = [], killedMachines = [] }: ActiveFaults): Child[] {
  const renderStartButton = (machine: string) => {
    const button = Object.assign(createElement("button", "", `Start ${machine}`), { value: "start" });
    Object.assign(button.dataset, { key: machine, machine });
    return button;
  };
  const lines = Object.entries({ "Cut off": [cutNodes.join(", ")], Paused: [pausedNodes.join(", ")], Killed: killedMachines.map(renderStartButton) });
  return lines.filter(([, [first]]) => first).map(([label, children]) => createElement("p", "", createElement("b", "failure", `${label}: `), ...children));
}
