"""Servers, users and name servers, in the namespaces that scripts/check-deployments makes."""

import json
import os
import socket
import struct
import subprocess
import tempfile
import threading
import time
import unittest
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

PROGRAM = os.environ["GUILDHALL_PROGRAM"]
ROOT = Path(__file__).resolve().parents[2]
PACKAGING = ROOT / "packaging"
# Only a hang takes this long.
PATIENCE_S = 120

Result = subprocess.CompletedProcess[str]


def attempt(*words: object) -> Result:
    command = list(map(str, words))
    return subprocess.run(command, input="", capture_output=True, text=True, timeout=PATIENCE_S)


def run(*words: object) -> str:
    result = attempt(*words)
    assert result.returncode == 0, f"{str(words)[:300]}\n{result.stdout}{result.stderr}"
    return result.stdout.strip()


def eventually(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, f"never: {what}"
        time.sleep(0.2)


def fetch(url: str) -> str | None:
    """The page, if it is answered with 200."""
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(url, timeout=5) as answer:
            return answer.read().decode()
    except OSError:
        return None


def make_certificate(chain: Path, key: Path) -> None:
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=chat.example.org"
    run(*request.split(), "-out", chain, "-keyout", key)


class Stage(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        # The tests mount over system files and add addresses.
        for kind in "net", "mnt":
            own, parents = (os.readlink(f"/proc/{it}/ns/{kind}") for it in ("self", os.getppid()))
            assert own != parents, "run this through scripts/check-deployments"
        run("ip", "link", "set", "lo", "up")

    def setUp(self) -> None:
        self.work = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def spawn(self, log: Path, *words: object) -> subprocess.Popen[bytes]:
        with log.open("a") as output:
            process = subprocess.Popen(list(map(str, words)), stdout=output, stderr=output)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def mount(self, *words: object) -> None:
        run("mount", *words)
        self.addCleanup(run, "umount", words[-1])

    def user(self, name: str) -> list[object]:
        """The start of their commands."""
        return [PROGRAM, "--profile", self.work / name]


class Server:
    """Three replicas that admit anyone. Its operator ports follow `port` + 10."""

    def __init__(self, stage: Stage, name: str, port: int, host: str = "127.0.0.1") -> None:
        self.stage, self.directory = stage, stage.work / name
        self.config, self.log = self.directory / "guildhall.toml", self.directory / "log"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        replicas = ",".join(f"{host.format(n)}:{port + n}" for n in range(3))
        options = [f"--{what}=anyone" for what in ("registrations", "groups", "handoffs")]
        options += [f"--name={name}", f"--replicas={replicas}", f"--operator-port={port + 10}"]
        self.hint = run(PROGRAM, "server", "init", self.directory, *options)

    def edit(self, old: str, new: str) -> None:
        text = self.config.read_text()
        assert old in text, old
        self.config.write_text(text.replace(old, new, 1))

    def launch(self, *replicas: int, environment: str = "") -> None:
        for n in replicas:
            settings = ["env", "TOKIO_WORKER_THREADS=4", *environment.split()]
            serve = [PROGRAM, "serve", "--config", self.config, "--replica", n]
            self.processes[n] = self.stage.spawn(self.log, *settings, *serve)

    def start(self, *replicas: int, environment: str = "") -> None:
        self.launch(*replicas or range(3), environment=environment)
        run(PROGRAM, "status", "--config", self.config, "--wait", "90s")

    def stop(self, *replicas: int) -> None:
        for n in replicas:
            self.processes[n].terminate()
            self.processes[n].wait()

    def status(self, *options: str) -> Result:
        return attempt(PROGRAM, "status", "--config", self.config, *options)

    def statuses(self) -> list[Any]:
        return list(map(json.loads, self.status("--json").stdout.splitlines()))


class Names:
    """Two name servers under the resolver's stock settings. One in `silent` drops each question."""

    FIRST, SECOND = "10.53.0.1", "10.53.0.2"

    def __init__(self, stage: Stage, find: Callable[[str], list[str]]) -> None:
        self.find = find
        self.silent: set[str] = set()
        servers = f"nameserver {self.FIRST}\nnameserver {self.SECOND}\n"
        for name, text in ("resolv.conf", servers), ("nsswitch.conf", "hosts: dns\n"):
            (stage.work / name).write_text(text)
            stage.mount("--bind", stage.work / name, f"/etc/{name}")
        for address in self.FIRST, self.SECOND:
            run("ip", "address", "replace", address, "dev", "lo")
            listener = stage.enterContext(socket.socket(type=socket.SOCK_DGRAM))
            listener.bind((address, 53))
            thread = threading.Thread(target=self.serve, args=[listener, address])
            thread.start()
            stage.addCleanup(thread.join)
            stage.addCleanup(listener.sendto, b"", (address, 53))

    def serve(self, listener: socket.socket, address: str) -> None:
        """Until an empty question."""
        while True:
            query, caller = listener.recvfrom(512)
            if not query:
                return
            if address not in self.silent:
                listener.sendto(self.answer(query), caller)

    def answer(self, query: bytes) -> bytes:
        end, labels = 12, []
        while size := query[end]:
            labels.append(query[end + 1 : end + 1 + size].decode())
            end += 1 + size
        found, asks_for_ipv4 = self.find(".".join(labels)), query[end + 2] == 1
        record = struct.pack(">HHHIH", 0xC00C, 1, 1, 1, 4)
        records = [record + socket.inet_aton(it) for it in found if asks_for_ipv4]
        head = struct.pack(">5H", 0x8180 if found else 0x8183, 1, len(records), 0, 0)
        return query[:2] + head + query[12 : end + 5] + b"".join(records)
