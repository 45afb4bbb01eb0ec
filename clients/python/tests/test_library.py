"""The installed package, against a real server."""

import asyncio
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path

from guildhall import (
    Client,
    Commit,
    Content,
    Event,
    Group,
    GuildhallError,
    History,
    ItemStatus,
    Keys,
    Session,
    Span,
    Storage,
    Store,
    Tail,
    View,
    each,
    pass_for,
)
from server import PROGRAM, Server, run, server

HERE = Path(__file__).resolve().parent
BOT = HERE.parent / "examples/tournament.py"
CHAT = View(tail=Tail.MESSAGES)


class Database(Store):
    def __init__(self) -> None:
        self.lock, self.is_full = threading.Lock(), False
        self.connection = sqlite3.connect(":memory:", check_same_thread=False)
        self.connection.executescript("create table saved(state); insert into saved values(null)")

    def read(self) -> bytes | None:
        with self.lock:
            state: bytes | None = self.connection.execute("select state from saved").fetchone()[0]
            return state

    def swap(self, old: bytes | None, new: bytes) -> bool:
        if self.is_full:
            raise OSError("the disk is full")
        with self.lock, self.connection:
            change = "update saved set state = ? where state is ?"
            return self.connection.execute(change, (new, old)).rowcount == 1


def memory() -> Storage:
    return Storage.custom(Database())


async def texts_of(session: Session, count: int) -> list[str]:
    """Reads and confirms events until they have brought so many texts."""
    texts: list[str] = []
    while len(texts) < count:
        event = await session.next()
        assert event is not None
        if isinstance(event, Event.COMMITS):
            texts += [
                it.content.text for it in event.commits if isinstance(it.content, Content.TEXT)
            ]
        await session.confirm()
    return texts


async def post(group: Group, *texts: str, stream: str | None = None) -> None:
    for text in texts:
        await group.outbox().add_text(text, stream or group.id(), text)
    await group.outbox().landed(texts[-1])


class Library(unittest.IsolatedAsyncioTestCase):
    server: Server

    @classmethod
    def setUpClass(cls) -> None:
        cls.server = cls.enterClassContext(server())

    async def asyncSetUp(self) -> None:
        await self.enterAsyncContext(asyncio.timeout(600))

    async def found(self) -> tuple[Group, str]:
        owner = Client(Keys.generate(), "Olga")
        group = await owner.found(self.server.hint, "Hall", History.FULL, memory())
        return group, await group.invite()

    async def test_a_gate_shows_a_preview_admits_once_and_times_out(self) -> None:
        hall, _ = await self.found()
        link, keys = await hall.lasting_invite(), Keys.generate()
        ada, ticket = Client(keys, "Ada"), pass_for(link, keys.user(), int(time.time()) + 600)
        self.assertIsNone(await ada.preview(ticket))
        await hall.allow_preview(True)
        shown = await ada.preview(ticket)
        self.assertEqual(shown and (shown.name, shown.topic, shown.members), ("Hall", "", 1))
        with self.assertRaises(GuildhallError.Invalid):
            pass_for(ticket, keys.user(), 0)
        with self.assertRaisesRegex(GuildhallError.Refused, "the pass is not valid"):
            await Client(Keys.generate(), "Mallory").join(ticket, memory(), CHAT)

        group = (await ada.join(ticket, memory(), CHAT)).group()
        await hall.time_out(keys.user(), 600)
        [timeout] = await group.timeouts()
        self.assertEqual(await group.timeout_of(timeout.user), timeout.until)
        with self.assertRaisesRegex(GuildhallError.NotSent, "timed you out"):
            await post(group, "spam")
        await hall.time_out(keys.user(), 0)
        await post(group, "sorry")
        await group.leave(group.id())
        with self.assertRaisesRegex(GuildhallError.Refused, "the pass is not valid"):
            await ada.join(ticket, memory(), CHAT)
        await hall.revoke(link)
        with self.assertRaisesRegex(GuildhallError.Refused, "the invite is not valid"):
            await ada.preview(link)

    async def test_the_phrase_restores_a_user_with_their_groups(self) -> None:
        (hall, link), keys = await self.found(), Keys.generate()
        client = Client(keys, "Ben", home=self.server.hint)
        await client.register("ben")
        await client.join(link, memory(), CHAT)
        listed = ""
        while hall.id() not in listed:
            with tempfile.TemporaryDirectory() as profile:
                restore = [PROGRAM, "--profile", profile, "key", "restore", self.server.hint]
                subprocess.run(restore, input=keys.phrase(), text=True, check=True)
                listed = run("--profile", profile, "--json", "group", "list")

    async def test_keys_that_are_stored_after_a_registration_name_no_other_home(self) -> None:
        keys = Keys.generate()
        await Client(keys, "Cy", home=self.server.hint).register("cy")
        thief = Client(Keys.from_text(keys.to_text()), "Cy")
        with tempfile.TemporaryDirectory() as profile:
            for words in (["restore", self.server.hint], ["replace"]):
                command = [PROGRAM, "--profile", profile, "key", *words]
                subprocess.run(command, input=keys.phrase(), text=True, check=True)
        with server(first_port=7410) as other:
            owner = Client(Keys.generate(), "Olga")
            link = await (await owner.found(other.hint, "Far", History.FULL, memory())).invite()
            with self.assertRaises(GuildhallError):
                await thief.join(link, memory(), CHAT)

    async def test_a_failed_join_stores_nothing(self) -> None:
        (hall, link), storage, client = await self.found(), memory(), Client(Keys.generate(), "Di")
        await hall.revoke(link)
        with self.assertRaises(GuildhallError.Refused):
            await client.join(link, storage, CHAT)
        self.assertIsNone(await client.load(storage))

    async def test_a_confirmed_text_and_an_unfollow_are_saved_without_another_event(self) -> None:
        (hall, link), storage, client = await self.found(), memory(), Client(Keys.generate(), "Ed")
        channel = await hall.create_channel("news", History.FULL)
        session = await client.join(link, storage, CHAT)
        session.follow(channel)
        await post(hall, "in the channel", stream=channel)
        await texts_of(session, 1)
        session.unfollow(channel)
        await session.stop()
        await session.group().persist()
        await post(hall, "one", "two")
        for expected in ("one", "two"):
            group = await client.load(storage)
            assert group is not None
            self.assertEqual([it.id for it in await group.streams()], [hall.id()])
            texts = await group.texts()
            text = await texts.next()
            self.assertEqual(text and text.text, expected)
            await texts.confirm()
            await group.persist()
            await texts.stop()
            await group.repeat_lost("00" * 32)

    async def test_stores_that_block_hold_up_no_other_group(self) -> None:
        (hall, _), client = await self.found(), Client(Keys.generate(), "Flo")
        stores = [Database() for _ in range(4)]
        for store in stores:
            store.lock.acquire()
        loads = [asyncio.create_task(client.load(Storage.custom(it))) for it in stores]
        await asyncio.sleep(0.2)
        await hall.streams()
        for store in stores:
            store.lock.release()
        self.assertEqual(await asyncio.gather(*loads), [None] * 4)

    async def test_a_program_ends_cleanly_and_its_forked_worker_fails_at_once(self) -> None:
        _, link = await self.found()
        for _ in range(3):
            ended = subprocess.run(
                [sys.executable, HERE / "short_program.py", link], capture_output=True, text=True
            )
            self.assertEqual((ended.returncode, ended.stdout), (0, "forked\n"), ended.stderr)

    @unittest.expectedFailure  # K2728
    def test_an_exit_handler_from_before_the_import_can_still_call(self) -> None:
        program = """
import asyncio, atexit, sys
def last() -> None:
    asyncio.run(client.load(guildhall.Storage.file(sys.argv[1])))
    print("done")
atexit.register(last)
import guildhall
client = guildhall.Client(guildhall.Keys.generate(), "Hal")
"""
        command = [sys.executable, "-c", program, str(HERE / "absent")]
        self.assertEqual(subprocess.run(command, capture_output=True, text=True).stdout, "done\n")

    async def test_a_reader_resumes_from_what_was_confirmed_and_persisted(self) -> None:
        hall, link = await self.found()
        await post(hall, "one", "zwei é\0")
        keys, storage = Keys.generate(), memory()
        client = Client(keys, "Ada", home=self.server.hint)
        await client.register("ada")
        self.assertIsNone(await client.load(storage))
        session = await client.join(link, storage, CHAT)
        self.assertEqual(await texts_of(session, 2), ["one", "zwei é\0"])
        await post(hall, "shown, and never confirmed")
        while not isinstance(await session.next(), Event.COMMITS):
            await session.confirm()
        await session.group().persist()
        await session.stop()
        self.assertIsNone(await session.next())

        await post(hall, "while away")
        again = Client(Keys.from_text(keys.to_text()), "Ada", home=self.server.hint)
        group = await again.load(storage)
        assert group
        session = await group.resume(CHAT)
        self.assertEqual(await texts_of(session, 2), ["shown, and never confirmed", "while away"])
        session.reconnect()
        await post(hall, "live")
        self.assertEqual(await texts_of(session, 1), ["live"])

    async def test_a_waiting_session_is_given_a_channel_to_follow(self) -> None:
        hall, link = await self.found()
        news, other = [await hall.create_channel(name, History.FULL) for name in ("news", "other")]
        await post(hall, "not followed", stream=other)
        await post(hall, "first screen", stream=news)
        session = await Client(Keys.generate(), "Ada").join(link, memory(), CHAT)
        reading = asyncio.create_task(texts_of(session, 1))
        listed = [(it.id, it.name) for it in await session.group().channels()]
        self.assertEqual(listed, [(news, "news"), (other, "other")])
        self.assertRaises(GuildhallError.Refused, session.follow, hall.id())
        session.follow(news)
        self.assertEqual(await reading, ["first screen"])
        await post(hall, "live", stream=news)
        self.assertEqual(await texts_of(session, 1), ["live"])

    async def test_texts_of_all_channels_miss_nothing_in_a_new_one(self) -> None:
        hall, link = await self.found()
        session = await Client(Keys.generate(), "Bot").join(link, memory(), CHAT)
        await session.stop()
        texts = await session.group().texts(in_all_channels=True)
        sent = [str(number) for number in range(70)]
        await post(hall, *sent, stream=await hall.create_channel("news", History.FULL))
        seen = []
        async for it in each(texts):
            seen.append(it.text)
            if it.text == sent[-1]:
                break
        self.assertEqual(seen, sent)

    async def test_cancelled_calls_lose_no_event(self) -> None:
        hall, link = await self.found()
        session = await Client(Keys.generate(), "Ada").join(link, memory(), CHAT)
        sent = [str(number) for number in range(20)]
        for turns, text in enumerate(sent):
            await post(hall, text)
            call = asyncio.create_task(session.next())
            await asyncio.sleep(turns / 10_000)
            call.cancel()
        self.assertEqual(await texts_of(session, len(sent)), sent)

    async def test_pages_go_back_through_history_and_show_a_purge(self) -> None:
        hall, _ = await self.found()
        await post(hall, *map(str, range(7)))
        status = (await hall.outbox().landed("3")).status
        assert isinstance(status, ItemStatus.SENT)
        purged = Span(start=status.position, end=status.position + 1)
        await hall.purge(hall.id(), [purged])
        left = (await hall.streams())[0].readable
        commits: list[Commit] = []
        while (page := await hall.page(hall.id(), left, 3, backwards=True)).commits:
            left, commits = page.left, page.commits + commits
        self.assertEqual([it.position for it in commits], list(range(len(commits))))
        texts = [it.content.text for it in commits if isinstance(it.content, Content.TEXT)]
        self.assertEqual(texts, ["0", "1", "2", "4", "5", "6"])
        self.assertEqual(commits[status.position].purged_by, commits[-1].position)
        self.assertEqual(commits[-1].purges, [purged])

    async def test_what_is_added_in_an_outage_lands_once_from_two_clients_of_one_store(
        self,
    ) -> None:
        hall, link = await self.found()
        keys, storage = Keys.generate(), memory()
        first = (await Client(keys, "Ada").join(link, storage, View(tail=Tail.OFF))).group()
        with self.server.paused():
            await first.outbox().add_text("hello", first.id(), "hello")
            second = await Client(keys, "Ada").load(storage)
            assert second
            self.assertEqual([it.status for it in second.outbox().items()], [ItemStatus.WAITING()])
        await asyncio.gather(post(first, "hello", "end"), post(second, "hello", "end"))
        await post(hall, "last")
        self.assertEqual(await texts_of(await hall.resume(CHAT), 3), ["hello", "end", "last"])

    async def test_bad_input_refusals_and_a_failing_store_are_told_apart(self) -> None:
        hall, link = await self.found()
        keys, database = Keys.generate(), Database()
        client, storage = Client(keys, "Ada"), Storage.custom(database)
        self.assertRaisesRegex(GuildhallError.Invalid, "no key", Keys.from_text, "secret")
        with self.assertRaisesRegex(GuildhallError.Invalid, "no invite link"):
            await client.join(link[:-9], storage, CHAT)
        with self.assertRaisesRegex(GuildhallError.Invalid, "no content"):
            await hall.outbox().add("odd", hall.id(), Content.OTHER("{"))
        group = (await client.join(link, storage, CHAT)).group()
        database.is_full = True
        with self.assertRaisesRegex(GuildhallError.Storage, "the disk is full"):
            await group.persist()
        database.is_full = False
        await hall.outbox().add("ban", hall.id(), Content.BAN(keys.user()))
        await hall.outbox().landed("ban")
        with self.assertRaisesRegex(GuildhallError.Refused, "banned"):
            await client.join(link, memory(), CHAT)

    async def test_the_guides_bot_misses_and_doubles_nothing_through_30_kills(self) -> None:
        self.assertIn(BOT.read_text(), (HERE.parents[2] / "docs/guide.md").read_text())
        directory, keys, matches = (
            self.enterContext(tempfile.TemporaryDirectory()),
            Keys.generate(),
            15,
        )
        Path(directory, "bot.key").write_text(keys.to_text() + "\r\n")

        def start() -> tuple[subprocess.Popen[str], str]:
            command = [sys.executable, str(BOT), self.server.hint]
            bot = subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, text=True)
            self.enterContext(bot)
            self.addCleanup(bot.kill)
            assert bot.stdout
            return bot, bot.stdout.readline()

        bot, link = start()

        async def kill_after(seconds: float) -> None:
            nonlocal bot
            await asyncio.sleep(seconds)
            self.assertIsNone(bot.poll(), "the bot had ended by itself")
            bot.kill()
            bot, _ = await asyncio.to_thread(start)

        rival = Keys.generate()
        await Client(rival, "Bob").join(link, memory(), CHAT)
        ada = (await Client(Keys.generate(), "Ada").join(link, memory(), CHAT)).group()
        for match in range(matches):
            await ada.outbox().add_text(f"match {match}", ada.id(), f"!match {rival.user()}")
            await ada.outbox().landed(f"match {match}")
            await kill_after(0.008 * match)
        while len(offers := await ada.offers()) < matches:
            await asyncio.sleep(0.05)
        for match, offer in enumerate(offers):
            await ada.accept(offer.circle)
            for turn in "12":
                await ada.outbox().add_text(f"won {match} {turn}", offer.circle, "!won")
            await ada.outbox().landed(f"won {match} 2")
            await kill_after(0.008 * match)
        results = 0
        async for it in each(await ada.texts()):
            results += it.text == "Ada has won"
            if results == matches:
                break
        await kill_after(1)

        referee = await Client(keys, "Referee").load(Storage.file(f"{directory}/league.state"))
        assert referee
        counts = []
        for stream in await referee.streams():
            commits = (await referee.page(stream.id, stream.readable, 500)).commits
            counts.append(sum(isinstance(it.content, Content.TEXT) for it in commits))
        self.assertEqual(counts, [2 * matches] + [3] * matches)
