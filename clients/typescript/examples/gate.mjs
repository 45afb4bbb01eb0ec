// An app's gate. `docs/guide.md` explains it.

import { passFor } from "guildhall";

export async function gate(link, user, hasPaid) {
  const inTenMinutes = Math.floor(Date.now() / 1000) + 600;
  return (await hasPaid(user)) ? passFor(link, user, inTenMinutes) : null;
}
