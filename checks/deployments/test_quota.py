"""A btrfs quota, which no call shows before it is hit."""

import secrets
from pathlib import Path

from stage import Server, Stage, attempt, eventually, run


class Quota(Stage):
    def volume(self, directory: Path) -> None:
        image = self.work / f"{directory.name}.img"
        run("truncate", "--size", "4G", image)
        run("mkfs.btrfs", image)
        directory.mkdir(parents=True)
        self.mount("-o", "loop", image, directory)
        run("btrfs", "quota", "enable", directory)
        run("btrfs", "qgroup", "limit", "120M", directory)

    def fill(self) -> int:
        """Sends until that is refused, and returns how many messages were taken."""
        for count in range(10_000):
            sent = attempt(*self.user("ada"), "send", "G", secrets.token_hex(30_000))
            if sent.returncode:
                self.assertIn("room", sent.stderr)
                return count
        self.fail("the quota was never reached")

    def test_a_full_server_serves_restarts_and_comes_back_by_a_purge_or_more_quota(self) -> None:
        server, ada = Server(self, "ember", 7400), self.user("ada")
        volumes = [server.directory / f"data/replica-{n}" for n in range(3)]
        for volume in volumes:
            self.volume(volume)
        server.start()
        run(*ada, "group", "create", "G", "--server", server.hint)

        def has_room() -> bool:
            is_roomy = all(it["disk"]["room_bytes"] > 40 << 20 for it in server.statuses())
            return is_roomy and attempt(*ada, "send", "G", "again").returncode == 0

        count = self.fill()
        self.assertGreater(count, 500)
        self.assertEqual([it["serving"] for it in server.statuses()], [True] * 3)
        server.stop(0, 1, 2)
        server.start()
        self.assertEqual(run(*ada, "--json", "history", "G").count('"text":'), count)
        run(*ada, "purge", "G", f"1-{count}")
        eventually("the purge frees room", has_room)

        self.fill()
        for volume in volumes:
            run("btrfs", "qgroup", "limit", "1G", volume)
        eventually("the new quota shows", has_room)
