//! Every replicated field of a view, with those that are derived. A load or a refill derives them
//! anew, and the [digest](crate::Digest) leaves them out, so tests compare these.

use std::collections::BTreeMap;
use std::fmt::Debug;

use guildhall_protocol::{State, Tag, hash};
use serde::Serialize;

use crate::{Group, View};

fn stored(value: &impl Serialize) -> impl Debug {
    hash(Tag::Server, value)
}

impl View {
    /// Each by its name. It reads all the state.
    pub fn fields(&self) -> BTreeMap<String, String> {
        let mut fields = BTreeMap::new();
        let mut add = |of: &str, values: &[(&str, &dyn Debug)]| {
            fields.extend(
                values.iter().map(|(name, it)| (format!("{name} of {of}"), format!("{it:?}"))),
            );
        };
        let Self {
            time,
            added,
            groups,
            directory,
            offers,
            mandates,
            deposits,
            stored_losses,
            leases,
            beats,
            accounts,
            vaults,
            key_rows,
            rulings,
            orders,
            ticks,
            lineage,
            witnesses,
            restart,
            older_format: _,
            waypoints: _,
            erasures: _,
            unsaved_copies: _,
            unfolded_commits: _,
            arrivals: _,
        } = self;
        // Its index of users has no order.
        let indexed = accounts.handles().values().filter(|user| accounts.has(user)).count();
        let accounts = &(accounts.handles(), indexed, accounts.len());
        add("the log", &[("added rows", added)]);
        add("the log", &[("time", time), ("directory", directory), ("offers", offers)]);
        add("the log", &[("witnesses", witnesses), ("key rows", key_rows), ("restart", restart)]);
        add("the log", &[("mandates", mandates), ("accounts", accounts), ("vaults", vaults)]);
        add("the log", &[("rulings", rulings), ("ticks", ticks), ("lineage", lineage)]);
        add("the log", &[("orders", orders), ("stored losses", stored_losses)]);
        add("the log", &[("deposits", &stored(deposits)), ("leases", leases), ("beats", beats)]);
        for (id, group) in groups {
            let Group { tenure, streams, circles, homes, outsiders, sealed } = &**group;
            let of = format!("{id:?}");
            add(&of, &[("tenure", tenure), ("circles", circles), ("homes", homes)]);
            add(&of, &[("outsiders", outsiders), ("sealed", sealed)]);
            // Replicas store blocks and forget retries each in its own time.
            for (name, stream) in streams {
                let State {
                    settings,
                    roster,
                    bans,
                    invites,
                    turns,
                    names,
                    meters,
                    makers,
                    channels,
                    timeouts,
                } = stream.state();
                let of = format!("{name:?} in {of}");
                add(&of, &[("tip", stream.tip()), ("head", stream.head()), ("settings", settings)]);
                add(&of, &[("roster", &stored(roster)), ("bans", &stored(bans))]);
                add(&of, &[("invites", &stored(invites)), ("turns", &stored(turns))]);
                add(&of, &[("names", names), ("meters", meters), ("makers", &stored(makers))]);
                add(&of, &[("channels", &stored(channels)), ("timeouts", &stored(timeouts))]);
                add(&of, &[("expired", &stream.expired()), ("owed", &stream.owed)]);
                add(
                    &of,
                    &[("warrants", &stream.warrants), ("keys' size", &stream.settings_bytes())],
                );
            }
        }
        fields
    }
}
