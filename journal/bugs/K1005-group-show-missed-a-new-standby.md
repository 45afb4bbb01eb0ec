# K1005: `group show` missed a new standby

Found by a run of CI on a busy machine, in `an_owner_names_a_standby_and_rescues_the_group_when_its_server_is_destroyed`. It failed once, and was not made to fail again.

**Cause, by reading.** A member's chain comes from their home, which hears of a new record a moment after the authority has confirmed it.

**Fix.** The command first asks for the authority's last record, as the making of a link does. That costs one request.
