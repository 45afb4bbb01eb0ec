"""Upgrades a federation that is in use, by the manual's steps. scripts/check-upgrades runs it.

    upgrades.py OLD NEW

Each is a directory with `guildhall`, `member` (from fixtures/) and the TypeScript package.
"""

import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

Rows = list[dict[str, Any]]

OLD, NEW = (Path(it).resolve() for it in sys.argv[1:])
OLD_VERSION = subprocess.check_output([OLD / "guildhall", "--version"], text=True).split()[1]
MEMBER = Path(__file__).resolve().parents[1] / "fixtures/member.mjs"
PLACES = "Guild", "Guild/Staff", "Guild/Fleeting", "Stays", "Stays/Along"
SHELL_USERS = "bob", "dee"
LIBRARY_USERS = "json", "bcs", "typescript"
REFUSED, INVITE_NOT_VALID = 6, 4

programs = OLD
processes = ExitStack()
receipts: Rows = []
# The ids that each user was given of each stream, by the programs of both releases.
delivered: dict[tuple[str, str], list[str]] = defaultdict(list)


def rows(text: str) -> Rows:
    return [json.loads(line) for line in text.splitlines()]


def attempt(*words: object, stdin: str = "") -> subprocess.CompletedProcess[str]:
    command = list(map(str, words))
    return subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=120)


def run(*words: object, stdin: str = "") -> str:
    result = attempt(*words, stdin=stdin)
    assert result.returncode == 0, result
    return result.stdout


def spawn(name: str, *words: object) -> subprocess.Popen[bytes]:
    with open(f"{name}.out", "w") as output, open(f"{name}.log", "a") as log:
        process = subprocess.Popen(list(map(str, words)), stdout=output, stderr=log)
    processes.callback(process.wait)
    processes.callback(process.kill)
    return process


def shell(user: str) -> list[object]:
    return [programs / "guildhall", "--json", "--profile", user]


def do(user: str, *words: object) -> Rows:
    return rows(run(*shell(user), *words))


def say(user: str, place: str, text: str) -> int:
    [receipt] = do(user, "send", place, text)
    receipts.append(receipt)
    return receipt["position"]


def deliver(user: str, lines: Rows) -> None:
    for line in lines:
        if "id" in line and "stream" in line:
            delivered[user, line["stream"]].append(line["id"])


def read_on(link: str) -> None:
    """Every reader goes on from what they saved. The libraries' users join at their first turn."""
    for user in LIBRARY_USERS:
        node = ["node", MEMBER, programs / "node_modules/guildhall/dist"]
        member = node if user == "typescript" else [programs / "member"]
        deliver(user, rows(run(*member, f"{user}/user.key", link, f"{user}/state")))
    os.remove("bcs/state.json")
    for user in SHELL_USERS:
        for group in "Guild", "Stays":
            deliver(user, do(user, "tail", group, "--resume", "--no-follow"))


def free_ports(count: int) -> range:
    """Below those that the system hands out, so that they stay free while a server is down."""
    for first in range(10000 + os.getpid() % 500 * 30, 30000, count):
        with ExitStack() as held:
            try:
                for port in range(first, first + count):
                    held.enter_context(socket.create_server(("127.0.0.1", port)))
            except OSError:
                continue
            return range(first, first + count)
    sys.exit("no free ports")


class Server:
    def __init__(self, name: str, count: int, settings: str = "") -> None:
        self.name, self.count, self.config = name, count, Path(name, "guildhall.toml")
        ports = free_ports(2 * count)
        replicas = ",".join(f"127.0.0.1:{port}" for port in ports[:count])
        allowed = ("registrations", "groups", "handoffs") if count == 3 else ("registrations",)
        options = [f"--name={name}", f"--replicas={replicas}", f"--operator-port={ports[count]}"]
        options += [f"--{what}=anyone" for what in allowed]
        self.hint = run(programs / "guildhall", "server", "init", name, *options).strip()
        self.config.write_text(settings + self.config.read_text())
        self.start()

    def command(self, *words: object) -> list[object]:
        return [programs / "guildhall", *words, "--config", self.config]

    def on_each(self, *words: object) -> list[subprocess.Popen[bytes]]:
        command = self.command(*words)
        return [spawn(f"{self.name}-{n}", *command, "--replica", n) for n in range(self.count)]

    def start(self) -> None:
        self.replicas = self.on_each("serve")
        run(*self.command("status", "--wait", "60s"))

    def stop(self) -> None:
        run(*self.command("status"))
        for replica in self.replicas:
            replica.terminate()
        assert not any([replica.wait(60) for replica in self.replicas]), self.name

    def upgrade(self) -> None:
        shutil.copytree(self.name, f"{self.name}-copy")
        if OLD_VERSION < "0.4.0":
            upgrades = self.on_each("upgrade", *["--latest"] * (self.count == 3))
            assert not any([upgrade.wait(120) for upgrade in upgrades]), self.name
        self.start()
        for old_files in list(Path(self.name).glob("*/replica-*/before-upgrade")):
            shutil.rmtree(old_files)
        run(*self.command("backup", f"{self.name}-backup"))
        run(*self.command("backup", f"{self.name}-backup", "--check"))

    def await_erasure(self, text: str) -> None:
        deadline = time.monotonic() + 90
        while files := attempt("grep", "-rlF", text, self.name).stdout:
            assert time.monotonic() < deadline, f"`{text}` is still in {files}"
            time.sleep(1)


def invite(user: str, *words: object) -> str:
    return do(user, "invite", "create", *words)[0]["link"]


def first_commits(user: str, link: str) -> Rows:
    """Joins. From 0.5.0 on the first screen leaves commits out, so a run begins at each head."""
    lines = do(user, "join", link, "--as", user)
    if OLD_VERSION < "0.5.0":
        return [it for it in lines if "kind" in it]
    heads = {(it["stream"], it["head"]) for it in lines[0]["streams"]}
    commits = [it for place in PLACES for it in do("ada", "history", place)]
    return [it for it in commits if (it["stream"], it["position"]) in heads]


def make_a_past(ember: Server, frost: Server, hearth: Server) -> tuple[str, str]:
    """Leaves Guild at frost and Stays at ember. Gives Guild's first link, and one with Staff."""
    do("bob", "register", hearth.hint, "bob")
    do("ada", "register", ember.hint, "ada")
    for place in PLACES:
        what = (
            ["circle", "create", *place.split("/")] if "/" in place else ["group", "create", place]
        )
        do("ada", *what, "--history", "full")
    link, staff = invite("ada", "Guild"), invite("ada", "Guild", "--with", "Staff")
    for user in SHELL_USERS:
        for each in staff, invite("ada", "Stays", "--with", "Along"):
            deliver(user, first_commits(user, each))
    for user in "cyd", "spam":
        do(user, "join", staff, "--as", user)
    for user in LIBRARY_USERS:
        do(user, "key", "new")
    read_on(link)

    do("ada", "role", "Guild", "bob", "moderator")
    do("ada", "settings", "Guild", "--topic", "Kept for good", "--key", "colour=green")
    say("ada", "Guild/Fleeting", "gone: expired")
    do("ada", "settings", "Guild/Fleeting", "--retention", "1s")
    for number in range(70):
        say("bob", "Guild", f"message {number} " * (number + 1))
        say("ada", "Stays", f"message {number}")
    do("bob", "purge", "Guild", say("spam", "Guild", "gone: purged at ember"))
    do("bob", "ban", "Guild", "spam")
    do("cyd", "retract", "Guild/Staff", say("cyd", "Guild/Staff", "gone: retracted"))
    do("ada", "handoff", "Guild", frost.hint)
    read_on(link)

    # An erasure takes a checkpoint, so what follows it is only in the logs.
    for server, group in (ember, "Stays"), (frost, "Guild"):
        do("ada", "purge", group, say("bob", group, "gone: before a checkpoint"))
        server.await_erasure("gone: ")
    for place in "Guild/Staff", "Stays/Along":
        say("bob", place, "in a circle")
    do("ada", "purge", "Guild", "30-32")
    do("ada", "purge", "Guild", say("cyd", "Guild", "gone: purged in the log"))
    do("ada", "kick", "Guild", "cyd")
    do("dee", "name", "Guild", "Dee")
    return link, staff


def stop_while_in_use(servers: list[Server]) -> None:
    def write(user: str, place: str) -> None:
        for number in range(2000):
            result = attempt(*shell(user), "--timeout", "5s", "send", place, f"late {number}")
            if result.returncode:
                return
            receipts.extend(rows(result.stdout))

    tails = {it: spawn(it, *shell(it), "tail", "Guild", "--resume") for it in SHELL_USERS}
    with ThreadPoolExecutor() as pool:
        writers = pool.map(write, ("ada", "bob", "bob"), ("Guild", "Guild/Staff", "Stays"))
        time.sleep(3)
        for server in servers:
            server.stop()
        list(writers)
    for user, tail in tails.items():
        tail.terminate()
        tail.wait(30)
        deliver(user, rows(Path(f"{user}.out").read_text()))


def answers(*commands: str) -> dict[tuple[str, str], Rows]:
    return {(it, place): do("ada", *it.split(), place) for it in commands for place in PLACES}


def expect_same(before: dict[tuple[str, str], Rows]) -> None:
    """A history may have grown, and a row may have new fields."""
    for (command, place), old in before.items():
        new = do("ada", *command.split(), place)
        for was, now in zip(old, new[: len(old)] if command == "history" else new, strict=True):
            assert was.items() <= now.items(), (command, place, was, now)


def expect_all_read(link: str) -> int:
    """Each reader has had one unbroken run of each stream, up to a new message. Counts commits."""
    newest = {place: say("ada", place, "the newest") for place in PLACES}
    read_on(link)
    histories = {place: do("ada", "history", place) for place in PLACES}
    for place, history in histories.items():
        stream, ids = history[0]["stream"], [commit["id"] for commit in history]
        # Positions jump at the upgrade, so they are not indexes.
        id_at = {commit["position"]: commit["id"] for commit in history}
        for receipt in (it for it in receipts if it["stream"] == stream):
            assert id_at.get(receipt["position"]) == receipt["id"], receipt
        readers = {user: got for (user, of), got in delivered.items() if of == stream}
        members = {"Guild": SHELL_USERS + LIBRARY_USERS, "Guild/Fleeting": ()}
        assert set(readers) == set(members.get(place, SHELL_USERS)), (place, list(readers))
        for user, got in readers.items():
            indexes = [ids.index(it) for it in got]
            end = max(indexes[-1], ids.index(id_at[newest[place]])) + 1
            assert indexes == list(range(indexes[0], end)), (user, place, indexes)
    return sum(map(len, histories.values()))


def play() -> None:
    global programs
    ember, frost = Server("ember", 3), Server("frost", 3, 'sealed_directory = "sealed"\n')
    hearth = Server("hearth", 1)
    servers = [frost, ember, hearth]
    link, staff = make_a_past(ember, frost, hearth)
    histories, lists = answers("history"), answers("roster", "bans", "invite list")
    stop_while_in_use(servers)

    programs = NEW
    for server in servers:
        server.upgrade()
    expect_same(histories | lists)
    old_client = attempt(OLD / "guildhall", "--profile", "late", "join", link)
    assert old_client.returncode and "version" in old_client.stderr, old_client
    expect_all_read(link)

    for group in "Guild", "Stays":
        do("ada", "group", "standing-order", group, "give")
    phrase = run(NEW / "guildhall", "--profile", "bob", "key", "phrase")
    run(*shell("bob"), "key", "saved", stdin=phrase)
    taken = attempt(*shell("eve"), "register", hearth.hint, "bob")
    assert taken.returncode == REFUSED, taken
    do("eve", "register", hearth.hint, "eve")
    for user in "eve", "fay":
        do(user, "join", staff, "--as", user)
        say(user, "Guild/Staff", "a newcomer")
    banned = attempt(*shell("spam"), "join", link)
    assert banned.returncode in (REFUSED, INVITE_NOT_VALID), banned

    do("ada", "handoff", "Guild", ember.hint)
    do("ada", "handoff", "Stays", frost.hint)
    do("gus", "join", link, "--as", "gus")
    for server in servers:
        server.await_erasure("gone: ")
        server.stop()
        server.start()
    expect_same(histories)
    commits = expect_all_read(link)
    for place in PLACES:
        do("ada", "audit", place)
    deliveries = sum(map(len, delivered.values()))
    counts = f"{commits} commits, {len(receipts)} receipts, {deliveries} deliveries"
    print(f"{OLD_VERSION}: ok, {counts}")


def main() -> None:
    work = tempfile.mkdtemp(prefix="guildhall-upgrade-")
    print(f"Files and logs stay in {work} unless all is well.", flush=True)
    os.chdir(work)
    os.environ.setdefault("TOKIO_WORKER_THREADS", "2")
    with processes:
        play()
    shutil.rmtree(work)


if __name__ == "__main__":
    main()
