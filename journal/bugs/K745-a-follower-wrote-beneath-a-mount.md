# K745: `backup --follow` reported rounds after its directory was moved or mounted over

**Found by** the tester of other projects' mishaps, a model: the case `field5/03`.

**Cause.** It works through a handle on the directory, and never asked whether the path still led there.

**Fix.** `backup` and `restore` ask before each report, and fail if not. Each round also lists its files before it publishes, and fetches again what was removed under it.

**Cost.** One listing for each log and round.

**Tests.** `backups::a_follower_ends_once_its_directory_is_no_longer_at_its_path` on real processes, and `whole_backups::a_follower_whose_files_are_taken_away_has_them_again_before_it_reports`.
