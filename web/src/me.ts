// The user's own corner of the page, and the dialog behind it.

import { type Group, LIMITS } from "guildhall";
import { ask, labelled } from "./dialog.js";
import { avatar, button, byId, element, nameField, quoted, short } from "./dom.js";
import { type Home, loadKey } from "./keyring.js";
import type { Keys } from "./keys.js";
import { loadName, saveName } from "./storage.js";

/** What someone needs to make a pass for this browser. */
export function publicKeyField(): HTMLElement {
  const field = Object.assign(element("textarea", ""), { value: loadKey().public, readOnly: true, rows: 3 });
  field.addEventListener("focus", () => field.select());
  return labelled("Your public key, which is no secret", field);
}

/** In a `group`, it shows the name that the group has, which the user can change. */
export function showMe(home: Home, keys: Keys, group?: Group): void {
  const [key, name] = [loadKey().public, loadName() || "You"];
  const shown = element("strong", "", quoted(name));
  shown.dataset.key = key;
  const where = element("small", "", short(key), " on ", quoted(home.name));
  byId("me").replaceChildren(avatar(key, name), element("span", "", shown, where));
  byId("me").hidden = false;
  byId("me").onclick = () => {
    if (!group) return keys.open();
    const field = nameField(Object.assign(element("input", ""), { value: shown.textContent }), LIMITS.labelBytes);
    const parts = [
      labelled("Your name in this group", field),
      publicKeyField(),
      button("link", () => keys.open(), "Your key"),
    ];
    ask("Your account", parts, "Save", async () => {
      if (field.value.trim() !== shown.textContent) await group.setName(field.value.trim());
      saveName(field.value.trim());
      shown.replaceChildren(quoted(field.value.trim()));
    });
  };
}
