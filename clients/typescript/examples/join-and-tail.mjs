// Joins a group, says hello, and prints messages as they come:  node join-and-tail.mjs 'guildhall:...'

import { Client, SecretKey } from "guildhall";
import { PinnedTransport } from "guildhall/node";

const client = new Client({ key: new SecretKey(), transport: new PinnedTransport(), name: "example" });
const { group, session } = await client.join(process.argv[2] ?? "");
await group.sendText(group.id, "Hello from Node!");

for await (const event of session) {
  if (event.kind === "Handoff") console.log(`Tenure ${event.chain.current.number} has begun`);
  if (event.kind !== "Commits") continue;
  for (const { position, entry } of event.commits) {
    if (entry?.content.kind !== "Message") continue;
    // Other people's text must not steer the terminal.
    const text = new TextDecoder().decode(entry.content.body).replace(/\p{Cc}/gu, " ");
    console.log(`${position} ${entry.author.slice(0, 8)} ${text}`);
  }
}
