// The recovery phrase on screen: the request to save it, and the dialog that saves it, restores from it or replaces a key.

import { ask, labelled } from "./dialog.js";
import { banner, button, byId, element, quoted } from "./dom.js";
import { type Account, loadKey, unsavedPhrase } from "./keyring.js";
import { amend, KEYS, load, type Unfinished } from "./stored-keys.js";

type Parts = (Node | string)[];

function checkbox(checked: boolean): HTMLInputElement {
  return Object.assign(element("input", ""), { type: "checkbox", checked });
}

const NEWS = {
  replaced: "Your key is replaced, and your invites have ended. Restore each device that you still have.",
  partial: "Your home may not list all your groups. Open any that is missing by an invite.",
};

export class Keys {
  private news = load().news;

  constructor(private readonly account: Account) {
    byId("restore").addEventListener("click", () => this.restore());
    // Another tab may have saved the phrase.
    addEventListener("storage", ({ key }) => key === KEYS && this.remind());
    this.remind();
    if (this.news) void amend({ news: undefined });
  }

  /** The home's, which has the user's groups. The page may be hosted apart from it. */
  private get host(): string {
    return new URL(this.account.home.web).host;
  }

  private remind(): void {
    const { unfinished } = load();
    // A restore ends on the welcome screen, where the hall's banners are hidden.
    byId("key-news").replaceChildren(...this.told());
    byId("reminder").replaceChildren(...this.told(), ...(unfinished ? [this.warning(unfinished)] : this.reminder()));
  }

  private told(): HTMLElement[] {
    const dismiss = () => {
      this.news = undefined;
      this.remind();
    };
    return this.news ? [banner(NEWS[this.news], " ", button("link", dismiss, "OK"))] : [];
  }

  private warning({ groups, isInDoubt }: Unfinished): HTMLElement {
    const named = groups.flatMap(({ name }) => ["Your earlier key may still work in ", quoted(name), ". "]);
    const doubt =
      "Your home could not show that it lists all your groups. Your earlier key still works in any that this page lacks, so open those by an invite. ";
    return banner(
      ...named,
      isInDoubt ? doubt : "",
      button("link", () => this.replace(), "Replace it again"),
    );
  }

  private reminder(): HTMLElement[] {
    const [hasPhrase, isUnsaved] = [loadKey().certificate !== null, unsavedPhrase() !== undefined];
    const words = hasPhrase
      ? "Clearing this browser's data would lose your groups."
      : "You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.";
    const open = button("link", () => this.open(), hasPhrase ? "Save your recovery phrase" : "Add a recovery phrase");
    return hasPhrase && !isUnsaved ? [] : [banner(words, " ", open)];
  }

  open(): void {
    const phrase = unsavedPhrase();
    if (phrase) this.showWords(phrase);
    else if (loadKey().certificate) this.replace();
    else this.add();
  }

  private add(): void {
    const words = "Twelve words will bring you back to your groups on any device, and shut a stolen one out.";
    ask("Add a recovery phrase", [words], "Make the phrase", async () => {
      await this.account.addPhrase().finally(() => this.remind());
      this.open();
    });
  }

  private showWords(phrase: string): void {
    const list = element("ol", "", ...phrase.split(" ").map((word) => element("li", "", word)));
    list.translate = false;
    const words = `Write these words down in their order, with ${this.host}. Whoever has them is you.`;
    ask("Your recovery phrase", [words, list], "I have written them down", async () => this.confirm());
  }

  private confirm(): void {
    const again = button("link", () => this.open(), "Show the words again");
    const words = ["Type the words from your copy. This browser then forgets them.", again];
    this.show("Check your copy", words, "Check", async (typed) => {
      await this.account.confirmSaved(typed);
    });
  }

  private replace(): void {
    const words =
      "If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends your invites.";
    const restore = button("link", () => this.restore(), "Replaced it on another device? Restore this one");
    const [{ unfinished, gone = [] }, isAll] = [load(), checkbox(false)];
    const word = unfinished?.isInDoubt ? [labelled("This page lists all my groups", isAll)] : [];
    const missed = [...(unfinished?.groups ?? []), ...gone].map((it) => ({ ...it, box: checkbox(gone.includes(it)) }));
    const boxes = missed.map(({ name, box }) =>
      element("label", "", element("span", "", quoted(name), " is gone for good"), box),
    );
    const givenUp = () => missed.filter(({ box }) => box.checked).map(({ id }) => id);
    this.show("Replace your key", [words, restore, ...word, ...boxes], "Replace my key", (typed) =>
      this.account
        .replaceKey(typed, isAll.checked, givenUp())
        .finally(() => this.account.isReplacing && location.reload()),
    );
  }

  private restore(): void {
    const words = `If ${this.host} is your home, the phrase brings back your key and your groups.`;
    this.show("Restore from your phrase", [words], "Restore", async (typed) => {
      await this.account.restore(typed);
      location.reload();
    });
  }

  /** A dialog that asks for the phrase. */
  private show(title: string, parts: Parts, action: string, act: (typed: string) => Promise<void>): void {
    // A spelling checker may send what is typed to its maker.
    const settings = { rows: 3, required: true, spellcheck: false, autocomplete: "off", autocapitalize: "off" };
    const field = Object.assign(element("textarea", ""), settings);
    ask(title, [...parts, labelled("Recovery phrase", field)], action, () =>
      act(field.value).finally(() => this.remind()),
    );
  }
}
