// What this browser keeps for this home: the user's key, and each group's chain and verified heads.

import { type Group, SecretKey } from "guildhall";

const GROUP_PREFIX = "guildhall.group.";

export function loadKey(): SecretKey {
  const key = new SecretKey(localStorage.getItem("guildhall.key") ?? undefined);
  localStorage.setItem("guildhall.key", key.exportSeed());
  return key;
}

/** A browser may otherwise drop the only copy of the key, when it is short of room or the site is long unused. */
export function askToKeep(): void {
  void navigator.storage?.persist();
}

export function loadName(): string {
  return localStorage.getItem("guildhall.name") ?? "";
}

export function saveName(name: string): void {
  localStorage.setItem("guildhall.name", name);
}

export interface StoredGroup {
  readonly id: string;
  readonly name: string;
  readonly saved: string;
}

export function loadGroups(): StoredGroup[] {
  const names = Object.keys(localStorage).filter((name) => name.startsWith(GROUP_PREFIX));
  return names.sort().map((name) => JSON.parse(localStorage.getItem(name) ?? ""));
}

export function saveGroup(group: Group, name: string): void {
  const stored: StoredGroup = { id: group.id, name, saved: group.save() };
  localStorage.setItem(GROUP_PREFIX + group.id, JSON.stringify(stored));
}
