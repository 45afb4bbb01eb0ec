// Which declared loss of each group the user has been told of in this browser.

import type { Group } from "guildhall";

const keyOf = ({ id }: Group) => `guildhall.told.${id}`;

/** Goes before a group's first call, and after a join. A loss from before this browser knew the group is no news. */
export function watchLosses(group: Group): void {
  if (group.chain && localStorage.getItem(keyOf(group)) === null) noteTold(group);
}

/** The number of the last loss that was told. */
export function lastTold(group: Group): number {
  watchLosses(group);
  return Number(localStorage.getItem(keyOf(group)));
}

export function noteTold(group: Group): void {
  localStorage.setItem(keyOf(group), `${group.chain?.current.loss ?? 0}`);
}
