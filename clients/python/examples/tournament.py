"""A bot that runs a tournament. `docs/guide.md` explains it."""

import asyncio
import re
import sys
from pathlib import Path

from guildhall import Client, Content, History, Keys, Span, Storage, each, is_channel


async def main() -> None:
    client = Client(Keys.from_text(Path("bot.key").read_text()), "Referee", repeats_lost=True)
    group = await client.found(sys.argv[1], "League", History.FULL, Storage.file("league.state"))
    lobby, outbox, texts = group.id(), group.outbox(), await group.texts(in_all_channels=True)

    print(await group.invite(), flush=True)
    async for it in each(texts):
        if rival := re.fullmatch("!match ([0-9a-f]{64})", it.text):
            circle = await outbox.create_circle(it.entry_id, "Match", History.FULL)
            await outbox.add_text(f"{it.entry_id} rules", circle, "The winner says !won")
            for user in (it.author, rival[1]):
                await outbox.add(f"{it.entry_id} {user}", circle, Content.OFFER(user))
        elif it.text == "!won" and it.stream != lobby and not is_channel(it.stream):
            winner = await group.member(lobby, it.author)
            creation = (await group.page(it.stream, Span(start=0, end=2**53), 1)).commits
            if winner and creation:
                result = f"{winner.name} has won"
                await outbox.add_text(f"{creation[0].entry_id} result", lobby, result)


asyncio.run(main())
