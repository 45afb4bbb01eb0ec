// The recovery phrase on screen: the request to save it, and the dialog that saves it, restores from it or replaces a key.

import { button, byId, element } from "./dom.js";
import { type Account, loadKey, unsavedPhrase } from "./keyring.js";
import { explain } from "./problems.js";

type Parts = (Node | string)[];

export class Keys {
  private readonly dialog = byId<HTMLDialogElement>("keys");

  constructor(private readonly account: Account) {
    byId("restore").addEventListener("click", () => this.restore());
    byId("my-key").addEventListener("click", () => this.open());
    this.remind();
  }

  private remind(): void {
    const [hasPhrase, isUnsaved] = [loadKey().certificate !== null, unsavedPhrase() !== undefined];
    const words = hasPhrase
      ? "Your key is only in this browser. Clearing its data would lose all your groups."
      : "You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.";
    const open = button("link", () => this.open(), hasPhrase ? "Save your recovery phrase" : "Add a recovery phrase");
    byId("reminder").replaceChildren(...(hasPhrase && !isUnsaved ? [] : [words, open]));
  }

  private open(): void {
    const phrase = unsavedPhrase();
    if (phrase) this.showWords(phrase);
    else if (loadKey().certificate) this.replace();
    else this.add();
  }

  private add(): void {
    const words = "Twelve words will bring you back to your groups on any device, and shut a stolen one out.";
    this.show("Add a recovery phrase", [words], "Make the phrase", async () => {
      await this.account.addPhrase();
      this.open();
    });
  }

  private showWords(phrase: string): void {
    const list = element("ol", "", ...phrase.split(" ").map((word) => element("li", "", word)));
    list.translate = false;
    const words = `Write these words down in their order, with ${location.host}. Whoever has them is you.`;
    this.show("Your recovery phrase", [words, list], "I have written them down", async () => this.confirm());
  }

  private confirm(): void {
    const again = button("link", () => this.open(), "Show the words again");
    const words = ["Type the words from your copy. This browser then forgets them.", again];
    this.show("Check your copy", [...words, phraseField()], "Check", async (typed) => {
      await this.account.confirmSaved(typed);
      this.dialog.close();
    });
  }

  private replace(): void {
    const words =
      "If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends your invites.";
    const restore = button("link", () => this.restore(), "Replaced it on another device? Restore this one");
    this.show("Replace your key", [words, restore, phraseField()], "Replace my key", async (typed) => {
      await this.account.replaceKey(typed);
      location.reload();
    });
  }

  private restore(): void {
    const words = `If ${location.host} is your home, the phrase brings back your key and your groups.`;
    this.show("Restore from your phrase", [words, phraseField()], "Restore", async (typed) => {
      await this.account.restore(typed);
      location.reload();
    });
  }

  private show(title: string, parts: Parts, action: string, act: (typed: string) => Promise<void>): void {
    const [problem, submit] = [element("p", ""), element("button", "", action)];
    [problem.role, submit.type, this.dialog.ariaLabel] = ["alert", "submit", title];
    const cancel = button("link", () => this.dialog.close(), "Not now");
    const form = element("form", "", element("h1", "", title), ...parts, problem, submit, cancel);
    form.addEventListener("submit", async (event) => {
      event.preventDefault();
      [submit.disabled, problem.textContent] = [true, ""];
      await act(form.querySelector("textarea")?.value ?? "").catch((error: unknown) => problem.append(explain(error)));
      submit.disabled = false;
      this.remind();
    });
    this.dialog.replaceChildren(form);
    // No word of a phrase stays in the page.
    this.dialog.onclose = () => this.dialog.open || form.remove();
    if (!this.dialog.open) this.dialog.showModal();
    (form.querySelector("textarea") ?? submit).focus();
  }
}

/** A spelling checker may send what is typed to its maker. */
function phraseField(): HTMLElement {
  const settings = { rows: 3, required: true, spellcheck: false, autocomplete: "off", autocapitalize: "off" };
  return element("label", "", "Recovery phrase", Object.assign(element("textarea", ""), settings));
}
