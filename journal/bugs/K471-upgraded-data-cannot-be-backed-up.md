# K471: a server whose data is older than its log cannot be backed up

**Closed.** It was never released. A model found it when it ran a backup beside the lab, in three runs of three.

The first backup of a server whose groups were laid out offline ended with "the server does not continue the backup". By reading, so did that of any server that was upgraded from 0.4.0.

**Cause.** A log's lineage begins with a row that is named by the heads that it found. Each round of a backup checks that the server has all rows of the last, and the first round took its empty directory for a log that had begun with no groups.

**Fix.** A first round has nothing to continue. The test is `a_server_whose_log_began_on_existing_groups_is_backed_up`.
