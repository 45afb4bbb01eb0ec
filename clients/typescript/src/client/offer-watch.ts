// Keeps an application's list of offers current. No frame tells someone outside a circle that its name was purged, or
// that an offer has lapsed, so the list is read again while it has any.

import { toJson } from "../json.js";
import type { Offer } from "../wire/frames.js";
import type { GroupReader } from "./reader.js";

const PERIOD_MS = 30_000;

export class OfferWatch {
  /** The list when the application was last told, if it could be read. */
  private told: string | null = null;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private reads = 0;
  private isAnnounced = false;
  private hasNews = false;

  constructor(
    private readonly reader: GroupReader,
    private readonly signal: AbortSignal,
    private readonly wake: () => void,
  ) {
    signal.addEventListener("abort", () => clearTimeout(this.timer));
  }

  /** The tail has announced a change. The list is read first, so the application's is no older. */
  announce(): void {
    if (!this.isAnnounced) void this.read();
    this.isAnnounced = true;
  }

  /** Whether the application must be told now. */
  takeNews(): boolean {
    const { hasNews } = this;
    this.hasNews = false;
    return hasNews;
  }

  private async read(): Promise<void> {
    clearTimeout(this.timer);
    const turn = ++this.reads;
    const offers = await this.list().catch(() => null);
    if (turn !== this.reads || this.signal.aborted) return;
    if (offers?.length !== 0) this.timer = setTimeout(() => this.read(), PERIOD_MS);
    const list = offers && toJson(offers);
    if (!this.isAnnounced && (list === null || list === this.told)) return;
    [this.told, this.isAnnounced, this.hasNews] = [list, false, true];
    this.wake();
  }

  private async list(): Promise<Offer[]> {
    const offers: Offer[] = [];
    for await (const offer of this.reader.offers(this.signal)) offers.push(offer);
    return offers;
  }
}
