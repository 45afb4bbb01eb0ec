// A bot that runs a tournament. `docs/guide.md` explains it.

import { readFileSync } from "node:fs";
import { Client, isChannel, parseHint, SecretKey } from "guildhall";
import { FileStore, PinnedTransport } from "guildhall/node";

const server = parseHint(process.argv[2]);
const key = new SecretKey(readFileSync("bot.key", "utf8"));
const client = new Client({ key, transport: new PinnedTransport(), name: "Referee", asksBeforeRepeating: false });
const group = await client.open(new FileStore("league.state"), () => client.found(server, "League", "Full"));
const { id: lobby, outbox } = group;
const session = await group.resume();

console.log(await group.invite());
for await (const { id, stream, author, text } of session.texts({ inAllChannels: true })) {
  const rival = /^!match ([0-9a-f]{64})$/.exec(text)?.[1];
  if (rival) {
    const circle = await outbox.createCircle(id, "Match", "Full");
    await outbox.addText(`${id} rules`, circle, "The winner says !won");
    for (const user of [author, rival]) await outbox.add(`${id} ${user}`, circle, { kind: "Offer", user });
  } else if (text === "!won" && stream !== lobby && !isChannel(stream)) {
    const winner = await group.member(lobby, author);
    const creation = (await group.read(stream, { kind: "From", start: 0n, count: 1 })).page[0]?.header.author;
    if (winner) await outbox.addText(`${creation} result`, lobby, `${winner.profile.name} has won`);
  }
}
