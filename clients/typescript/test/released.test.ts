// What each release wrote opens whole. fixtures/README.md says what it holds.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { type Commit, parseLink, SecretKey } from "../src/index.js";
import { type Fixture, startFixture } from "./fixture.js";

const limit = { timeout: 120_000 };

for (const format of ["1", "2", "2b", "3", "4", "5"]) describe(`format ${format}`, () => cases(format));

function cases(format: string): void {
  let fixture: Fixture;

  before(async () => {
    fixture = await startFixture(format);
  });

  after(() => fixture.stop());

  /** The group-wide stream, as the release printed it. */
  function recorded(): { id: string; kind: string; text?: string }[] {
    const answers = fixture.read("recorded/answers.jsonl").trim().split("\n");
    return answers.map((line) => JSON.parse(line)).find(({ command }) => command === "history Guild").lines;
  }

  test("a saved group resumes at the first commit that was not delivered", limit, async () => {
    const client = await fixture.client("tess", new SecretKey(fixture.read("users/tess/user.key")));
    const group = client.restore(fixture.read("libraries/typescript"));
    // Her roster entry names no home, so her requests go direct, to the addresses that the home gives.
    await group.locate();
    const ids = [];
    for await (const event of await group.resume()) {
      if (event.kind === "Commits") ids.push(...event.commits.map(({ id }) => id));
      if (event.kind === "CaughtUp") break;
    }
    const unread = recorded().slice(recorded().findIndex(({ text }) => text === "from the TypeScript library"));
    assert.deepEqual(
      ids.slice(0, unread.length),
      unread.map(({ id }) => id),
    );
    await group.sendText(group.id, "back again");
  });

  test("a resume delivers a stay in a circle that ended unread under the release", limit, async () => {
    const enter = async (name: string) => {
      const key = new SecretKey(fixture.read(`users/${name}/user.key`));
      const { group, session } = await (await fixture.client(name, key)).join(fixture.read("links/after-handoff"));
      session.close();
      return group;
    };
    const [ada, user] = [await enter("ada"), new SecretKey(fixture.read("users/mal/user.key")).public];
    await ada.write(ada.id, { kind: "Unban", user });
    const [group, authors] = [await enter("mal"), [] as string[]];
    for await (const event of await group.join(parseLink(fixture.read("links/circle")), { screen: 1 })) {
      if (event.kind === "CaughtUp") break;
      if (event.kind !== "Commits" || event.stream === group.id) continue;
      for (const { entry } of event.commits) if (entry?.content.kind === "Message") authors.push(entry.author);
    }
    assert.equal(authors[0], user);
  });

  test("a link from before the handoff admits, and all of the old history verifies", limit, async () => {
    const client = await fixture.client("newcomer", new SecretKey());
    const { group, session } = await client.join(fixture.read("links/before-handoff"));
    session.close();
    const commits: Commit[] = [];
    for await (const page of group.pages(group.id, 0n, BigInt(recorded().length))) commits.push(...page);
    assert.deepEqual(
      commits.map(({ id, entry }) => [id, !entry]),
      recorded().map(({ id, kind }) => [id, kind === "withheld"]),
    );
  });
}
