// The bearer token and the dialog that asks for it.

import { findElement } from "./dom";

const storageKey = "sheaf-token";
/** Anything else would make fetch throw, or a proxy refuse the request, before a node could reject the token. */
const tokenPattern = /^[!-~]{1,1024}$/;

export function getToken(): string {
  const token = sessionStorage.getItem(storageKey) ?? "";
  return tokenPattern.test(token) ? token : "";
}

export class TokenDialog {
  private readonly dialog = findElement<HTMLDialogElement>("token-dialog");
  private readonly input = findElement<HTMLInputElement>("token");
  private readonly button = findElement("token-button");
  /** A dialog that the user has dismissed stays closed until the button opens it. */
  private rejectedToken?: string;

  constructor(onChange: () => void) {
    this.button.hidden = getToken() === "";
    this.button.onclick = () => this.showDialog("");
    this.dialog.onsubmit = (event) => {
      event.preventDefault();
      const token = this.input.value.trim();
      if (!tokenPattern.test(token)) return this.showDialog("A token is one word of at most 1,024 ASCII characters.");
      sessionStorage.setItem(storageKey, token);
      this.rejectedToken = undefined;
      this.dialog.close();
      onChange();
    };
  }

  /** Asks for another token, unless one has replaced the rejected one since its request. */
  handleRejection(token: string): void {
    if (token !== getToken() || token === this.rejectedToken) return;
    this.rejectedToken = token;
    this.showDialog(token === "" ? "" : "The cluster rejected that token.");
  }

  private showDialog(errorMessage: string): void {
    Object.assign(findElement("token-error"), { textContent: errorMessage, hidden: errorMessage === "" });
    [this.input.value, this.button.hidden] = ["", false];
    if (!this.dialog.open) this.dialog.showModal();
  }
}
