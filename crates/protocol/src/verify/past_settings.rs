//! Holds expiries and the reader's floor to the settings of their time.
//!
//! Only the head's settings are shown whole. But the retention and the policy change only by a `Set`,
//! so all that is said of one of them between two such commits must agree.

use std::collections::HashMap;

use super::{Commit, Lie, VerifiedStream, ensure};
use crate::{Chain, CommitId, Content, Hash, Index, Member, Policy, Setting};

const EDGES_MAX: usize = 4096;

/// The verifier holds each page to a new one. A reader who keeps one holds adjacent pages to each other too.
#[derive(Default)]
pub(super) struct PastSettings {
    /// Whose word this is. No other tenure is held to it.
    tenure: u32,
    /// By the commit just before each end of a page.
    edges: HashMap<CommitId, Edge>,
}

/// What is known of the settings after one commit.
#[derive(Clone, Copy, Default)]
struct Edge {
    retention_s: Option<Option<u32>>,
    policy: Option<Policy>,
    root: Option<Hash>,
    /// The policy that the next commit sets, and the root after that.
    next: Option<(Policy, Hash)>,
}

/// One setting along a page: before the first commit, and after the latest.
struct Trace<T> {
    first: Option<T>,
    latest: Option<T>,
    was_set: bool,
    lie: Lie,
}

impl<T: Copy + PartialEq> Trace<T> {
    fn new(first: Option<T>, lie: Lie) -> Self {
        Self { first, latest: first, was_set: false, lie }
    }

    fn set(&mut self, value: Option<T>) {
        (self.latest, self.was_set) = (value, true);
    }

    fn claim(&mut self, value: Option<T>) -> Result<(), Lie> {
        let Some(value) = value else { return Ok(()) };
        if !self.was_set {
            self.first = Some(value);
        }
        ensure(*self.latest.get_or_insert(value) == value, self.lie.clone())
    }
}

fn sets_policy(commit: &Commit) -> Option<(Policy, Hash)> {
    match commit.entry()?.content {
        Content::Set(Setting::History(policy)) => Some((policy, commit.settings_root)),
        _ => None,
    }
}

/// The policy under `root`, given the `Set` that follows. That changes the root only if it changes the policy.
fn policy_before(root: Hash, (set, root_after): (Policy, Hash)) -> Policy {
    if (set == Policy::Full) == (root == root_after) { Policy::Full } else { Policy::SinceJoin }
}

impl PastSettings {
    /// Checks the page of `stream`, and remembers its ends.
    pub fn check(&mut self, chain: &Chain, stream: &VerifiedStream) -> Result<(), Lie> {
        let (page, signed) = (stream.page(), stream.settings());
        let Some((first, last)) = page.first().zip(page.last()) else { return Ok(()) };
        let (&Member { floor, joined, .. }, tenure) =
            (stream.stored_member(), chain.current().number);
        if std::mem::replace(&mut self.tenure, tenure) != tenure {
            self.edges.clear();
        }
        let edge = |id| self.edges.get(&id).copied().unwrap_or_default();
        let (start, end) = (edge(first.header().previous), edge(last.id()));
        let mut retention_s = Trace::new(start.retention_s, Lie::Entry);
        let (mut policy, mut root) = (Trace::new(start.policy, Lie::Membership), start.root);
        for commit in page.iter().filter(|commit| !commit.is_among_skipped_settings) {
            match commit.entry().map(|entry| &entry.content) {
                Some(Content::Create { .. } | Content::BeginChannel(_)) => {
                    retention_s.set(None);
                    policy.set(None);
                }
                Some(&Content::Set(Setting::History(set))) => {
                    policy.claim(root.map(|it| policy_before(it, (set, commit.settings_root))))?;
                    policy.set(Some(set));
                }
                Some(&Content::Set(Setting::RetentionS(set))) => retention_s.set(Some(set)),
                Some(&Content::Expire { retention_s: named, .. }) => {
                    retention_s.claim(Some(Some(named)))?;
                }
                _ => {}
            }
            root = Some(commit.settings_root);
            if commit.settings_root == stream.tip().roots().settings {
                retention_s.claim(Some(signed.retention_s))?;
                policy.claim(Some(signed.policy()))?;
            }
            if commit.index() == Index(joined) && joined > 0 && !stream.id().is_channel() {
                policy.claim(Some(if floor < joined {
                    Policy::Full
                } else {
                    Policy::SinceJoin
                }))?;
            }
            let known = edge(commit.id());
            retention_s.claim(known.retention_s)?;
            policy.claim(known.policy)?;
            policy.claim(known.next.map(|next| policy_before(commit.settings_root, next)))?;
        }
        if self.edges.len() >= EDGES_MAX {
            self.edges.clear();
        }
        let next = sets_policy(first);
        let start = Edge { retention_s: retention_s.first, policy: policy.first, next, ..start };
        let end = Edge { retention_s: retention_s.latest, policy: policy.latest, root, ..end };
        self.edges.extend([(first.header().previous, start), (last.id(), end)]);
        Ok(())
    }
}
