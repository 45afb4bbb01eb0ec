# K86: history was measured against the small data volume

**Found by** the tester of the record, a model. With data volumes of 160 MB, sealed volumes of 4 GB and 200 MB of history, a replica that was replaced or had been down sat out for good, and a handoff got `NoRoom`.

**Cause.** A replica's reading was of its tightest volume alone, and the history that it lacked, or a copy's size, was charged to that.

**Fix.** A reading also has the sealed volume's room, when that is not the tightest. History is charged there. The tightest volume must still have room of its own.

**What the first fix missed.** With only that, the tester's handoff still failed. A copy passes through the log, and on a fast link filled the data volume before the log was trimmed. My test had hidden it by a slow link. A
request of a copy now waits for that room, as long as the sealed volume has some, for the 10 s that any booking may wait.

**Test.** `server/full_disks.rs`, `history_is_measured_against_the_sealed_volume_in_a_refill_and_a_handoff`, which failed at its refill before. The tester's three stories failed before, and pass with and without their control.
