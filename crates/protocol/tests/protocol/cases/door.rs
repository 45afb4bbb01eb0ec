//! Previews, passes and timeouts.

use super::*;
use crate::story::*;

pub(super) fn add(cases: &mut Cases) {
    previews(cases);
    passes(cases);
    timeouts(cases);
}

fn admission(group: &Authority, user: &str, pass: Option<Time>) -> Admission {
    Admission::sign(&key("invite"), (group.group(), group.main(), id(user)), pass)
}

fn preview(exchange: &mut Exchange) -> &mut Preview {
    let [Verdict::Preview(preview)] = &mut exchange.statement().verdicts[..] else {
        panic!("none")
    };
    preview
}

fn previews(cases: &mut Cases) {
    let mut group = early();
    let ask = |group: &Authority| {
        group.exchange("zoe", Operation::Preview(admission(group, "zoe", None)))
    };
    cases.honest("preview: not allowed", ask(&group));
    group.post("olga", Rule::Previewed(true).into());
    cases.honest("preview: with no topic", ask(&group));
    let topic = group.post("olga", Content::Set(Setting::Topic("Knights ☃".into())));
    cases.honest("preview: its root in a page", group.newest(3));
    let base = ask(&group);
    cases.honest("preview: with a topic", base.clone());
    cases.relay("Signature", "preview: a relay's topic", &base, |it| {
        preview(it).texts[1].0.push('!')
    });
    cases.authority("Settings", "preview: another name", &base, |it| {
        preview(it).texts[0].0.push('!')
    });
    cases.authority("Settings", "preview: texts swapped", &base, |it| preview(it).texts.reverse());
    cases.authority("Settings", "preview: more members", &base, |it| preview(it).members += 1);
    cases.authority("Settings", "preview: other roots", &base, |it| preview(it).inner = JUNK);
    cases.authority("Settings", "preview: a stripped topic", &base, |it| {
        let (text, Some(Cover::Salt(salt))) = preview(it).texts[1].clone() else { panic!("bare") };
        preview(it).texts[1] = (String::new(), Some(Cover::Hash(hash(Tag::Text, &(salt, text)))));
    });
    cases
        .authority("Head", "preview: under another head", &base, |it| preview(it).header.time += 1);
    let mut moved = group.clone();
    moved.seal_all();
    moved.release("olga");
    cases.honest("preview: after a handoff", ask(&moved));
    cases.authority("Tenure", "preview: from before the handoff", &ask(&moved), |it| {
        let old = base.clone().statement().clone();
        (it.statement().heads, it.statement().verdicts) = (old.heads, old.verdicts);
    });
    group.post("olga", purge(topic.position..topic.position + 1));
    cases.honest("preview: of a purged topic", ask(&group));
}

fn passes(cases: &mut Cases) {
    let group = early();
    let joined = |until| {
        let (mut group, given) = (group.clone(), admission(&group, "zoe", Some(until)));
        let mut entry = group.entry(&key("zoe"), group.main(), given.join(profile("zoe")));
        entry.annex.pass = given.pass;
        let entry = entry.signed(&key("zoe"), group.group(), group.main());
        if group.commit(group.main(), entry.clone()).is_err() {
            group.force(group.main(), entry, |_| {});
        }
        group.newest(1)
    };
    cases.honest("pass: a join by one", joined(group.time + 60));
    cases.signed("Entry", "pass: that ends before its join's deadline", joined(group.time + 59));
    cases.signed("Entry", "pass: that ends too late", joined(group.time + 61 + limits::PASS_S_MAX));
    let (mut group, mut entry) =
        (group.clone(), group.entry(&key("ada"), group.main(), message("hi")));
    entry.annex.pass = Some(entry.deadline);
    group.force(group.main(), entry.signed(&key("ada"), group.group(), group.main()), |_| {});
    cases.signed("Entry", "pass: on a message", group.newest(1));
}

fn timeouts(cases: &mut Cases) {
    let mut group = founded(Policy::Full);
    group.join("ada");
    for (user, for_s) in [("ben", 5), ("ada", 600), ("cy", limits::TIMEOUT_S_MAX)] {
        group.post("olga", Content::Timeout { user: id(user), for_s });
    }
    group.post("olga", Content::KeepInvite { key: id("invite"), is_lasting: true });
    cases.honest("timeouts: in a page", group.newest(9));
    cases.honest("invites: the group's own", group.list(MapName::Invites, Hash::ZERO, 9));
    let listed = group.list(MapName::Timeouts, Hash::ZERO, 9);
    cases.honest("timeouts: listed", listed.clone());
    cases.relay("Rows", "timeouts: none listed", &listed, |it| {
        let Frame::Listing { rows, .. } = it.last() else { panic!("not a listing") };
        *rows = Listing::Timeouts(MapProof(vec![Token::Empty]));
    });
    for (name, author, content) in [
        ("timeouts: by a member", "ada", Content::Timeout { user: id("ben"), for_s: 9 }),
        (
            "timeouts: too long",
            "olga",
            Content::Timeout { user: id("ben"), for_s: limits::TIMEOUT_S_MAX + 1 },
        ),
        (
            "invites: kept by a member",
            "ada",
            Content::KeepInvite { key: id("invite"), is_lasting: true },
        ),
        ("preview: allowed by a member", "ada", Rule::Previewed(true).into()),
    ] {
        let mut group = group.clone();
        group.force(group.main(), group.entry(&key(author), group.main(), content), |_| {});
        cases.signed("Entry", name, group.newest(9));
    }
}
