# K77: A confirmation of the time was not durable

Found by the tester of volumes, a model, with the script `volumes/1`.

All three replicas stopped within a second of `confirm-time`, with one commit in between. After the restart, retention purged messages that were seconds old.

## Cause

An entry's time was durable at once. The leap that explains it was saved on a tick of one second. Without it, the leap passed for time in which messages had aged.

## Fix

Before any append, a replica queues what it has not saved of its doubts, and its writer keeps that order. A follower hears them in the message that brings the entry.
So every disk that holds an entry holds its leap. That also covers leaps that need no operator. `confirm-time` then commits an empty command in each log, and returns only after that.

## Test

`a_confirmation_outlasts_a_power_cut_at_once`, in `crates/server/tests/server/leaps.rs`, seen to fail without the save. The script passes with `KILL` and with `TERM`, and so does its control.

## Cost

One write of the index before the first entry after a leap. `Server::confirm_time` is now asynchronous, and fails while a log cannot commit.
