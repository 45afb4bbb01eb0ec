//! Pages of messages, and each thing that their skips must not hide.

use super::*;
use crate::story::*;

/// [`busy`], then a rush with one message and one change of settings in it.
fn rushed() -> Authority {
    let mut group = busy();
    for position in 22..60 {
        match position {
            35 => group.post("olga", message("welcome")),
            45 => group.post("olga", set_key("banner", "red")),
            _ => group.join(&format!("user {position}")),
        };
    }
    group
}

impl Authority {
    fn window(&self, window: Window) -> Exchange {
        self.exchange("ada", Operation::Read(Want { stream: self.main(), known: None, window }))
    }
}

impl Exchange {
    fn skips(&mut self, change: impl FnOnce(&mut Vec<Skip>)) {
        let mut skips = self.page().skips.iter().map(Result::unwrap).collect();
        change(&mut skips);
        self.page().skips = skips.iter().collect();
    }
}

pub(super) fn add(cases: &mut Cases) {
    pages(cases);
    authors(cases);
    undone_settings(cases);
}

/// A skip may pass changes of the settings that undo each other, and a purge between them.
fn undone_settings(cases: &mut Cases) {
    let retention = |seconds| Content::Set(Setting::RetentionS(seconds));
    let page = |is_set: bool, is_expiry: bool| {
        let mut group = early();
        let first = group.post("olga", message("old")).position;
        group.post("olga", retention(is_set.then_some(9)));
        let (author, content) = match is_expiry {
            true => ("tenure 0", Content::Expire { before: first + 1, retention_s: 9 }),
            false => ("olga", purge(first..first + 1)),
        };
        group.force(group.main(), group.entry(&key(author), group.main(), content), |_| {});
        group.post("olga", retention(None));
        let same = group.wide().state().settings.policy();
        let last = group.post("olga", Content::Set(Setting::History(same))).position;
        let mut exchange = group.window(Window::newest_messages(1));
        *exchange.page() = group.wide().page_of(&[first, last]);
        exchange.sign_pages();
        exchange
    };
    cases.honest("skip: over an expiry and its retention", page(true, true));
    cases.honest("skip: over a purge under other settings", page(true, false));
    cases.signed("Entry", "skip: over an expiry with no retention", page(false, true));
}

fn authors(cases: &mut Cases) {
    let group = rushed();
    let want = Want { stream: group.main(), known: None, window: Window::NONE };
    let ask = |users: &[&str]| {
        group.exchange(
            "ada",
            Operation::Members { want, users: users.iter().map(|it| id(it)).collect() },
        )
    };
    let base = ask(&["olga", "user 30", "cy", "ada", "nobody", "olga"]);
    cases.honest("members: present, gone and unknown", base.clone());
    cases.relay("Rows", "members: one left out", &base, |it| {
        it.part().membership = ask(&["olga", "cy", "nobody"]).part().membership.clone();
    });
    let mut changed = |lie, name, change: &dyn Fn(&mut Member)| {
        cases.relay(lie, name, &base, |it| {
            for token in &mut it.part().membership.0 {
                if let Token::Leaf(user, row) = token
                    && *user == id("olga")
                {
                    change(row);
                }
            }
        });
    };
    changed("Membership", "members: another name", &|row| row.profile.name = "mallory".into());
    changed("Rows", "members: a name left out", &|row| row.strip());
}

fn pages(cases: &mut Cases) {
    let (group, all) = (rushed(), Window::newest_messages(50));
    let wants = vec![Want { stream: group.main(), known: None, window: all.with_count(2) }];
    let open = Operation::Open(Open { wants, ..Open::default() });
    cases.honest("skip: a first screen", group.exchange("ada", open));
    cases.honest("skip: back to the floor", group.window(all));
    let mut raided = rushed();
    for position in [21, 35, 21, 21] {
        raided
            .post("olga", Content::Purge { ranges: Vec::from_iter(Some(position..position + 1)) });
    }
    cases.honest("skip: backwards over purges", raided.window(all.with_count(1)));
    cases.honest("skip: across a seal", handed_off().window(all));
    cases.honest("skip: no messages wanted", group.window(all.with_count(0)));
    let from = |start, end, count| group.window(Window::MessagesFrom { start, end, count });
    cases.honest("skip: a gap", from(23, u64::MAX, 9));
    cases.honest("skip: with its purges beyond it", from(0, 11, 9));
    cases.honest("skip: a window that is inside out", from(30, 25, 9));

    let base = group.window(all.with_count(2));
    let mut relay = |lie, name: &str, change: &dyn Fn(&mut Vec<Skip>)| {
        cases.relay(lie, &format!("skip: {name}"), &base, |it| it.skips(change));
    };
    relay("Link.Peaks", "another subtree", &|skips| skips[0].subtrees[0] = JUNK);
    relay("Link.Peaks", "a subtree too few", &|skips| _ = skips[2].subtrees.pop());
    relay("Head", "another last id", &|skips| skips[2].last = Last::Id(CommitId(JUNK.0)));
    relay("Link.Roots", "other roots", &|skips| skips[1].changes.clear());
    relay("Link.Peaks", "of nothing", &|skips| skips[0].positions.end = 22);
    relay("Range", "twice", &|skips| skips.insert(0, skips[0].clone()));
    relay("Skipped", "with no header before a change of settings", &|skips| {
        skips[1] = group.wide().pass(36..45, false);
    });
    cases.relay("Malformed", "skip: cut short", &base, |it| it.page().skips.0.truncate(9));

    let mut signed = |lie, name: &str, base: &Exchange, sent: &[u64], is_headed: bool| {
        cases.authority(lie, &format!("skip: {name}"), base, |it| {
            *it.page() = group.wide().page_of(sent);
            it.skips(|skips| skips[0] = group.wide().pass(skips[0].positions.clone(), is_headed));
            it.sign_pages();
        });
    };
    let (gap, old) = (from(21, u64::MAX, 9), from(19, 30, 9));
    signed("Head", "over a message", &gap, &[21, 40], false);
    signed("Skipped", "over a message, with its header", &gap, &[21, 40], true);
    signed("Head", "over a purge", &old, &[19, 21], false);
    signed("Skipped", "over a purge, with its header", &old, &[19, 21], true);
    let back = group.window(all);
    signed("Skipped", "backwards over a message", &back, &[21, 44, 45, 59], true);
    signed("Skipped", "backwards over a purge and a message", &back, &[19, 35, 45, 59], true);
    signed("Skipped", "over a change of settings", &base, &[35, 59], false);
    signed("Skipped", "in a window of slots", &group.read(group.main(), 21, 20), &[21, 35], false);
    signed("Range", "with more messages than wanted", &from(21, 40, 1), &[21, 35], false);
    signed("Range", "that starts late", &gap, &[22, 35], false);
    signed("Range", "that ends early", &base, &[21, 35], false);
    cases.authority("Head", "skip: that hides a change of settings", &base, |it| {
        *it.page() = group.wide().page_of(&[35, 59]);
        it.skips(|skips| _ = skips[0].changes.remove(0));
        it.sign_pages();
    });
    cases.authority("Range", "skip: at the end of a page", &gap, |it| {
        *it.page() = group.wide().page_of(&[21, 30]);
        it.slots(|slots| slots.truncate(1));
        it.sign_pages();
    });
    cases.relay("Pages", "skip: a screen cut short", &base, |it| {
        *it.page() = group.wide().page_of(&[45, 59]);
    });
}
