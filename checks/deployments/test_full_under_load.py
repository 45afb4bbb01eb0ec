"""Volumes and quotas that fill up under several writers, while replicas are killed and wiped."""

import json
import secrets
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from stage import Server, Stage, attempt, eventually, run

WRITERS = 6


class FullUnderLoad(Stage):
    def begin(self, size: str, *making: str, quota: str = "") -> None:
        self.server, self.ada = Server(self, "ember", 7400), self.user("ada")
        self.server.edit("# [quotas]", "[quotas]\nmember_mib_per_hour = 1000000")
        self.volumes = [self.server.directory / f"data/replica-{n}" for n in range(3)]
        for volume in self.volumes:
            image = self.work / f"{volume.name}.img"
            run("truncate", "--size", size, image)
            run(*making, image)
            volume.mkdir(parents=True)
            self.mount("-o", "loop", image, volume)
            if quota:
                run("btrfs", "quota", "enable", volume)
                run("btrfs", "qgroup", "limit", quota, volume)
        self.server.start()
        run(*self.ada, "group", "create", "G", "--server", self.server.hint)
        link = run(*self.ada, "invite", "create", "G")
        for name in "raider", *map(str, range(WRITERS)):
            run(*self.user(name), "join", link, "--as", f"the {name}")
        self.receipts: dict[int, str] = {}

    def send(self, writer: int) -> str:
        """What went wrong, if anything."""
        sent = attempt(*self.user(str(writer)), "--json", "send", "G", secrets.token_hex(25_000))
        self.assertIn(sent.returncode, (0, 3, 6, 7), sent.stderr)
        if sent.returncode:
            return sent.stderr
        receipt = json.loads(sent.stdout)
        self.assertNotIn(receipt["position"], self.receipts)
        self.receipts[receipt["position"]] = receipt["id"]
        return ""

    def kill(self, *replicas: int) -> None:
        for n in replicas:
            self.assertIsNone(self.server.processes[n].poll(), self.server.log.read_text())
            self.server.processes[n].kill()
            self.server.processes[n].wait()

    def fill_amid_kills(self) -> None:
        def write(writer: int) -> None:
            self.assertTrue(any("room" in self.send(writer) for _ in range(2000)))

        with ThreadPoolExecutor(WRITERS) as pool:
            writers = [pool.submit(write, it) for it in range(WRITERS)]
            for turn in range(60):
                if all(it.done() for it in writers):
                    break
                self.kill(turn % 3)
                self.server.launch(turn % 3)
                time.sleep(2)
            for writer in writers:
                writer.result()

    def assert_nothing_lost(self) -> None:
        commits = map(json.loads, run(*self.ada, "--json", "history", "G").splitlines())
        kept = {it["position"]: it["id"] for it in commits}
        self.assertEqual(self.receipts.items() - kept.items(), set())
        run(*self.ada, "audit", "G")

    def assert_a_purge_brings_room(self) -> None:
        run(*self.ada, "purge", "G", f"1-{max(self.receipts)}")
        start = time.monotonic()
        eventually("the purge frees room", lambda: not any(self.send(0) for _ in range(20)))
        self.assertLess(time.monotonic() - start, 60)

    def play(self) -> None:
        self.fill_amid_kills()
        self.assertGreater(len(self.receipts), 500)
        self.kill(0, 1, 2)
        self.server.start()
        self.assert_nothing_lost()
        run(*self.ada, "ban", "G", "the raider")
        self.assertEqual(attempt(*self.user("raider"), "history", "G").returncode, 6)

        self.kill(1)
        shutil.rmtree(self.volumes[1], ignore_errors=True)
        self.server.launch(1)
        self.assert_nothing_lost()
        self.assert_a_purge_brings_room()
        self.assertEqual(self.server.status("--wait", "90s").returncode, 0)

        self.fill_amid_kills()
        frost = Server(self, "frost", 7500)
        frost.start()
        run(*self.ada, "handoff", "G", frost.hint)
        self.assertEqual(self.send(0), "")
        self.assert_nothing_lost()
        eventually("the handoff frees room", lambda: self.server.status().returncode == 0)

    def test_a_small_ext4_volume(self) -> None:
        self.begin("128M", "mkfs.ext4", "-m", "0")
        self.play()

    def test_a_btrfs_quota(self) -> None:
        self.begin("4G", "mkfs.btrfs", quota="120M")
        self.play()

    def test_another_program_takes_every_byte(self) -> None:
        self.begin("128M", "mkfs.ext4", "-m", "0")
        self.assertFalse(any(self.send(0) for _ in range(100)))
        fill = 'while :; do cat /dev/zero >>"$0"; sleep 0.1; done'
        fillers = [it / "lost+found/filler" for it in self.volumes]
        programs = [self.spawn(self.work / "log", "sh", "-c", fill, it) for it in fillers]
        self.fill_amid_kills()
        self.kill(0, 1, 2)
        self.server.launch(0, 1, 2)
        time.sleep(5)
        for program, filler in zip(programs, fillers, strict=True):
            program.kill()
            program.wait()
            filler.unlink()
        eventually("it takes writes, with no restart", lambda: not self.send(0))
        self.assert_nothing_lost()
