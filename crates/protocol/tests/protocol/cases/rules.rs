//! A stream's rules, as far as a reader can hold an authority to them.

use super::hindsight::whole_circle;
use super::*;
use crate::story::*;

pub(super) fn add(cases: &mut Cases) {
    from_the_start(cases);
    guards(cases);
    tails(cases);
    own(cases);
}

fn promotion(user: &str) -> Content {
    Content::SetRole { user: id(user), role: Role::Moderator }
}

const RETENTION: Content = Content::Set(Setting::RetentionS(Some(9)));

fn from_the_start(cases: &mut Cases) {
    let (promoted, set) = (("ben", promotion("cy")), |rule: Rule| ("ben", Content::from(rule)));
    let heir = |user| ("tenure 0", Content::PassOwnership { user: id(user), record: None });
    let bequeathed = [promoted.clone(), set(Rule::Heir(Some(id("ada")))), ("ben", Content::Leave)];
    let read_only = [promoted.clone(), set(Rule::ReadOnly(true))];
    let pause = Content::PauseInvite { key: id("invite"), is_paused: true };
    for (name, before, last) in [
        ("a member's post where only moderators post", &read_only[..], ("ada", message("no"))),
        ("a pause by a member", &[], ("ada", pause)),
        ("a retention set by a moderator", &read_only, ("cy", RETENTION)),
        ("a guard lifted by a moderator", &read_only, ("cy", Rule::Guarded(false).into())),
        ("a moderator in place of the named heir", &bequeathed, heir("cy")),
    ] {
        cases.signed("Entry", &format!("rules: {name}"), whole_circle(before, last));
    }
    cases.honest("rules: a moderator's post", whole_circle(&read_only, ("cy", message("yes"))));
    let inherited = [&bequeathed[..], &[heir("ada")]].concat();
    cases.honest("rules: the named heir", whole_circle(&inherited, ("ada", message("mine"))));

    let mut group = founded(Policy::Full);
    group.join("ada");
    group.post("olga", Rule::Closed(true).into());
    group.force(group.main(), group.entry(&key("olga"), group.main(), message("late")), |_| {});
    cases.signed("Entry", "rules: a post in a closed group", group.newest(9));
}

fn guards(cases: &mut Cases) {
    let mut start = founded_with(Authority::found_for("olga", Policy::Full), Policy::Full);
    ["ada", "cy"].into_iter().for_each(|user| _ = start.join(user));
    start.post("olga", promotion("cy"));
    let after = |group: &Authority, entries: &[(&str, Content)]| {
        let (mut group, main) = (group.clone(), group.main());
        for (author, content) in entries {
            let entry = group.entry(&key(author), main, content.clone());
            let settings = group.wide().state().settings.after(&entry, group.wide().size());
            group.force(main, entry, |it| {
                it.settings = settings.map_or(it.settings.clone(), <_>::into)
            });
        }
        group.newest(1)
    };
    let lifted = |by| (by, Content::from(Rule::Guarded(false)));
    let (set, expiry) =
        (("cy", RETENTION), ("tenure 0", Content::Expire { before: 1, retention_s: 9 }));
    let expired = [lifted("olga"), set, expiry];
    cases.signed("Warrant", "guard: a moderator's retention", after(&start, &expired[1..]));
    cases.honest("guard: lifted, and a moderator's retention", after(&start, &expired));

    (0..1024).for_each(|_| _ = start.post("ada", message("")));
    let (large, passed) =
        (("cy", purge(0..1025)), Content::PassOwnership { user: id("cy"), record: None });
    cases.honest("guard: a moderator's largest purge", after(&start, &[("cy", purge(0..1024))]));
    cases.honest("guard: the owner's large purge", after(&start, &[("olga", purge(0..1025))]));
    cases.honest("guard: a new owner's", after(&start, &[("olga", passed), large.clone()]));
    cases.honest(
        "guard: lifted, and a moderator's",
        after(&start, &[lifted("olga"), large.clone()]),
    );
    cases.signed(
        "Warrant",
        "guard: lifted by that moderator",
        after(&start, &[lifted("cy"), large.clone()]),
    );
    cases.signed("Warrant", "guard: a moderator's large purge", after(&start, &[large]));
}

fn own(cases: &mut Cases) {
    fn rows(it: &mut Exchange) -> &mut Vec<(u64, Hash)> {
        let Verdict::Own(rows) = &mut it.statement().verdicts[0] else { unreachable!() };
        rows
    }
    let group = early();
    let base = group.exchange("ada", Operation::Own { stream: group.main(), from: 2 });
    cases.honest("own: a name and a message", base.clone());
    cases.relay("Signature", "own: one left out", &base, |it| rows(it).truncate(1));
    cases.authority("Shape", "own: out of order", &base, |it| rows(it).reverse());
    cases.authority("Shape", "own: before those asked for", &base, |it| rows(it)[0].0 = 1);
    cases.authority("Shape", "own: after them", &base, |it| rows(it)[1].0 = 1026);
}

fn tails(cases: &mut Cases) {
    let mut group = early();
    let (main, circle) = (group.main(), group.circle());
    let mut exchange = group.open(Some(TailMode::Full));
    let sizes = [main, circle].map(|stream| (stream, group.streams[&stream].size()));
    group.write("ben", circle, Content::Offer { user: id("cy") });
    group.write("cy", circle, Content::Accept);
    group.write("ben", circle, Rule::Heir(Some(id("cy"))).into());
    group.write("cy", circle, Content::Leave);
    group.post("olga", Content::PauseInvite { key: id("invite"), is_paused: true });
    group.post("olga", Content::RateInvite { key: id("invite"), per_minute: Some(9) });
    let switches =
        [Rule::ReadOnly, Rule::NoCircles, Rule::Closed, Rule::Locked].map(|rule| rule(true));
    for rule in [Rule::SlowS(30), Rule::Guarded(false)].into_iter().chain(switches) {
        group.post("olga", rule.into());
    }
    exchange.frames.extend(sizes.map(|(stream, size)| group.tail(stream, size, TailMode::Full)));
    cases.honest("rules: each is followed in a tail, and an heir lapses", exchange);
}
