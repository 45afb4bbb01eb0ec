"""Little memory, and slow disks."""

import re
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from stage import Server, Stage, run

LIMIT_BYTES = 256 << 20

SLOW_SYNCS = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { usleep(300000); return syscall(SYS_fsync, file); }
int fdatasync(int file) { return fsync(file); }
"""


class Limits(Stage):
    def test_long_messages_stay_within_memory_high(self) -> None:
        # The limit is only stated, so that a peak above it can be seen.
        self.mount("-t", "tmpfs", "none", "/sys/fs/cgroup")
        Path("/sys/fs/cgroup/memory.high").write_text(f"{LIMIT_BYTES}\n")
        server = Server(self, "ember", 7400)
        server.start()
        self.assertEqual(server.statuses()[0]["group_memory_limit_bytes"], LIMIT_BYTES // 2)

        def write(number: int) -> int:
            owner, peak = self.user(f"owner-{number}"), 0
            run(*owner, "group", "create", "G", "--server", server.hint)
            for _ in range(400):
                due = time.monotonic() + 0.1
                run(*owner, "send", "G", secrets.token_hex(25_000))
                for process in server.processes.values():
                    status = Path(f"/proc/{process.pid}/status").read_text()
                    peak = max(peak, int(re.findall(r"RssAnon:\s*(\d+)", status)[0]) << 10)
                time.sleep(max(0, due - time.monotonic()))
            return peak

        with ThreadPoolExecutor(12) as pool:
            self.assertLess(max(pool.map(write, range(12))), LIMIT_BYTES)

    def test_equally_slow_disks_take_no_idle_replica_out(self) -> None:
        source, library = self.work / "slow.c", self.work / "slow.so"
        source.write_text(SLOW_SYNCS)
        run("cc", "-shared", "-fPIC", "-o", library, source)
        server = Server(self, "ember", 7400)
        server.edit("# logs = 3", "logs = 1")
        server.start()
        run(*self.user("ada"), "group", "create", "G", "--server", server.hint)
        server.stop(0, 1, 2)
        server.start(environment=f"LD_PRELOAD={library}")
        for replica in range(3):
            # Until the others have no recent write.
            time.sleep(8)
            server.stop(replica)
            server.start(replica, environment=f"LD_PRELOAD={library}")
        for _ in range(15):
            time.sleep(1)
            status = server.status()
            self.assertEqual(status.returncode, 0, status.stdout)
