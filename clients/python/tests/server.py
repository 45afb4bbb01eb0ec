"""A real server of three replicas, from the program that `GUILDHALL_PROGRAM` names."""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

PROGRAM = os.environ["GUILDHALL_PROGRAM"]


def run(*words: str | Path) -> str:
    return subprocess.run([PROGRAM, *words], check=True, stdout=subprocess.PIPE, text=True).stdout


@dataclass
class Server:
    hint: str
    replicas: list[subprocess.Popen[bytes]]

    @contextmanager
    def paused(self) -> Iterator[None]:
        for replica in self.replicas:
            replica.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for replica in self.replicas:
                replica.send_signal(signal.SIGCONT)


@contextmanager
def server(push: tuple[str, Path] | None = None, first_port: int = 7400) -> Iterator[Server]:
    """`push` is a push service's host, and its certificate."""
    # An address of its own, so that no other test takes a port between its choice and its use.
    host = f"127.83.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "ember"
        with socket.create_server(("127.0.0.1", 0)) as probe:
            operator_port = str(probe.getsockname()[1])
        addresses = ",".join(f"{host}:{port}" for port in range(first_port, first_port + 3))
        open_to_all = ("--registrations", "anyone", "--groups", "anyone")
        place = ("--replicas", addresses, "--operator-port", operator_port)
        run("server", "init", directory, "--name", "ember", *place, *open_to_all)
        config = ("--config", str(directory / "guildhall.toml"))
        replicas, env = [], dict(os.environ)
        if push:
            env["SSL_CERT_FILE"] = str(push[1])
            with open(config[1], "a") as file:
                file.write(f'[push]\nhosts = ["{push[0]}"]\ncontact = "mailto:o@example.org"\n')
        for number in "012":
            command = [PROGRAM, "serve", *config, "--replica", number]
            replicas.append(
                stack.enter_context(subprocess.Popen(command, env=env, stderr=subprocess.DEVNULL))
            )
            stack.callback(replicas[-1].kill)
        run("status", *config, "--wait", "120s")
        yield Server(json.loads(run("--json", "server", "show", *config))["server"], replicas)


if __name__ == "__main__":
    # Runs a command, with such a server as its last argument.
    with server() as running:
        status = subprocess.call([*sys.argv[1:], running.hint])
    sys.exit(status)
