// Strings reach the page only as text nodes. Nothing here parses markup.

export function element<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  className: string,
  ...children: (Node | string)[]
): HTMLElementTagNameMap[Tag] {
  const made = document.createElement(tag);
  if (className) made.className = className;
  made.append(...children);
  return made;
}

export function button(className: string, onClick: () => void, ...children: (Node | string)[]): HTMLButtonElement {
  const made = element("button", className, ...children);
  made.type = "button";
  made.addEventListener("click", onClick);
  return made;
}

/**
 * The second click of a double click does nothing anywhere. The first may have put another button under the pointer,
 * so no button can guard itself.
 */
export function ignoreRepeatedClicks(): void {
  const ignore = (event: MouseEvent) => {
    if (event.detail <= 1) return;
    event.preventDefault();
    event.stopPropagation();
  };
  addEventListener("click", ignore, { capture: true });
}

export function byId<Found extends HTMLElement = HTMLElement>(id: string): Found {
  const found = document.getElementById(id);
  if (!found) throw new Error(`the page has no #${id}`);
  return found as Found;
}

/** Someone else's words, kept from turning the direction of the text around them. */
export function quoted(text: string): HTMLElement {
  return element("bdi", "", inOrder(text));
}

/** Without the unseen characters that make "gnp.exe" read "exe.png". Hebrew and Arabic need none. */
export function inOrder(text: string): string {
  return text.replace(/\p{Bidi_Control}/gu, "");
}

/** The first character that leaves a mark, if there is one. */
export function firstVisible(text: string): string | undefined {
  return /[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(text)?.[0];
}

/** Has `field` refuse a name that would look blank, or is too long. */
export function nameField(field: HTMLInputElement, bytesMax: number): HTMLInputElement {
  field.required = true;
  field.addEventListener("input", () => {
    const isLong = new TextEncoder().encode(field.value.trim()).length > bytesMax;
    const ofLength = isLong ? `Type a shorter name, of at most ${count(bytesMax, "byte")}.` : "";
    field.setCustomValidity(firstVisible(field.value) ? ofLength : "Type a name that can be seen.");
  });
  return field;
}

export function initialOf(name: string): string {
  return firstVisible(name)?.toUpperCase() ?? "";
}

export function avatar(key: string, name: string): HTMLElement {
  const made = element("span", "avatar", initialOf(name));
  made.style.setProperty("--hue", String(Number.parseInt(key.slice(0, 4), 16) % 360));
  made.dataset.key = key;
  made.ariaHidden = "true";
  return made;
}

/** Shows how much is unread behind `place`, which is changed in place, so that no click misses it. */
export function badge(place: HTMLElement, unread: number): void {
  const shown = place.querySelector(".unread") ?? place.appendChild(element("span", "unread"));
  shown.textContent = unread > 999 ? "999+" : `${unread}`;
  if (unread === 0) shown.remove();
}

/** A line that the user can close. */
export function banner(...words: (Node | string)[]): HTMLElement {
  const close = Object.assign(
    button("close", () => line.remove()),
    { ariaLabel: "Close" },
  );
  const line = element("p", "banner", element("span", "", ...words), close);
  return line;
}

/** The start of a key or a hash, with all of it on hover. */
export function short(hex: string): HTMLElement {
  const code = element("code", "", hex.slice(0, 8));
  code.title = hex;
  return code;
}

export function count(number: number | bigint, noun: string): string {
  return `${number.toLocaleString("en")} ${noun}${Number(number) === 1 ? "" : "s"}`;
}

/** Lets the browser paint and take input. A timer would do, but those are slowed in a hidden tab. */
export function nextTask(): Promise<unknown> {
  const { port1, port2 } = new MessageChannel();
  return new Promise((resolve) => {
    port1.onmessage = resolve;
    port2.postMessage(null);
  }).finally(() => port1.close());
}

/** A length of time, in the largest unit that it is a whole number of. */
export function span(seconds: number): string {
  const units = [
    [86_400, "day"],
    [3600, "hour"],
    [60, "minute"],
  ] as const;
  const [size, unit] = units.find(([size]) => seconds % size === 0) ?? [1, "second"];
  return count(seconds / size, unit);
}
