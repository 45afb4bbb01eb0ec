// What an invite shows of its group before the visitor joins.

import { Client, formatLink, type InviteLink, Refused, SecretKey, WebTransport } from "guildhall";
import { button, byId, count, element, quoted } from "./dom.js";
import { type Account, loadKey } from "./keyring.js";
import { showProblem } from "./problems.js";

const isSameAddress = (one: string, other: string) => one.replace(/\/+$/, "") === other.replace(/\/+$/, "");

/** Calls one address, whatever others a link or a chain names. */
class Confined extends WebTransport {
  constructor(private readonly web: string) {
    super();
  }

  override addresses(server: Parameters<WebTransport["addresses"]>[0]): readonly string[] {
    return super.addresses(server).filter((address) => isSameAddress(address, this.web));
  }
}

export class Preview {
  private asking = new AbortController();

  /** A visitor who `hasAccount` asks through their home. Nobody is given one just for looking. */
  constructor(
    private readonly account: Account,
    private readonly hasAccount: boolean,
  ) {}

  /** Takes the place of whatever an earlier link showed. Opening a link tells no other server of the visitor. */
  async show(link: InviteLink | null): Promise<void> {
    this.stop();
    const [{ signal }, root, { web }] = [this.asking, byId("preview"), this.account.home];
    root.replaceChildren();
    if (!link) return;
    const pasted = formatLink({ ...link, web: link.web ?? web });
    if (this.hasAccount) return void (await this.ask(this.account.client(), pasted, signal));
    const stranger = (transport: WebTransport) =>
      new Client({ key: link.pass ? loadKey() : new SecretKey(), transport });
    const isHere = isSameAddress(link.web ?? web, web);
    if ((isHere && (await this.ask(stranger(new Confined(web)), pasted, signal))) || !link.web) return;
    const look = async () => {
      root.replaceChildren(element("small", "", "Asking…"));
      const isAnswered = await this.ask(stranger(new WebTransport()), pasted, signal);
      if (signal.aborted || root.querySelector("h2")) return;
      root.replaceChildren(
        element("small", "", isAnswered ? "This link shows nothing." : "Its server cannot be reached."),
      );
    };
    root.append(
      button("", look, "Look at the group first"),
      element("small", "", " Its server will see your network address."),
    );
  }

  stop(): void {
    this.asking.abort();
    this.asking = new AbortController();
  }

  /** Returns whether there is no more to try. */
  private async ask(client: Client, pasted: string, signal: AbortSignal): Promise<boolean> {
    try {
      const { name, topic, members } = await client.preview(pasted, signal);
      if (signal.aborted) return true;
      byId("preview").replaceChildren(
        element("h2", "", quoted(name)),
        topic && element("p", "", quoted(topic)),
        element("small", "", count(members, "member")),
      );
      return true;
    } catch (error) {
      // Any other failure says nothing of the link, and a join has more ways to the group.
      if (!signal.aborted && error instanceof Refused && error.refusal !== "NoPreview") showProblem(error);
      return signal.aborted || error instanceof Refused;
    }
  }
}
