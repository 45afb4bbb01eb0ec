//! Asks a home for one user's head. No other server is asked than the one that the user has named, or
//! those that their recovery key names from there, so nobody else learns that they are here.

use std::sync::Arc;
use std::time::Duration;

use guildhall_machine::Group;
use guildhall_protocol::{GroupId, Hint, KeyHead, Keys, PublicKey};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use tokio::time::{Instant, timeout};

use crate::Authority;
use crate::key_lists::RETRY_AFTER;
use crate::peers::Peer;

/// How long a request waits for a home.
pub(super) const PATIENCE: Duration = Duration::from_millis(1500);
/// Changes of home that are followed.
const MOVES_MAX: usize = 8;

/// Whose head is wanted, and where.
pub(super) struct Subject {
    pub group: GroupId,
    pub user: PublicKey,
    /// What the group has, or else what the user shows.
    pub keys: Keys,
    pub home: PublicKey,
    pub hints: Vec<Hint>,
}

impl Subject {
    /// A member who has a recovery key and a home.
    pub fn member(group: &Group, user: PublicKey) -> Option<Self> {
        let state = group.group_wide()?.state();
        let (home, keys) = (state.roster.get(&user)?.profile.home?, state.keys(&user));
        keys.recovery?;
        let hints = group.homes.hints_of(home).cloned().collect();
        Some(Self { group: group.id().group, user, keys, home, hints })
    }
}

impl Authority {
    /// The user's head, if their home lists news of them. Unless it is `trusted` to have passed on no
    /// replaced key, a home whose list is not current is asked too.
    pub(super) async fn news_of(
        self: &Arc<Self>,
        subject: &Subject,
        is_trusted: bool,
    ) -> Option<KeyHead> {
        let standing = self.key_logs.standing(subject.home, &subject.user);
        let is_listed = standing.change.is_some_and(|it| it.outdates(subject.keys.number));
        if !is_listed && (standing.is_current || is_trusted && standing.is_followed) {
            return None;
        }
        let kept = self.key_logs.kept.lock().get(&subject.user).cloned();
        let kept =
            kept.filter(|it| it.certificate.keys(subject.user).recovery == subject.keys.recovery);
        let fetched = Box::pin(self.latest_head(subject)).await;
        fetched.into_iter().chain(kept).reduce(KeyHead::merged)
    }

    /// A change of home counts once the new home says the same, since the user may have moved back.
    async fn latest_head(self: &Arc<Self>, subject: &Subject) -> Option<KeyHead> {
        let (mut head, mut asked) = (self.head_at(subject, &subject.hints).await?, subject.home);
        for _ in 0..MOVES_MAX {
            let next = head.residence.as_ref().and_then(|it| it.home.clone());
            let Some(next) = next.filter(|next| next.server != asked) else { return Some(head) };
            let Some(theirs) = self.head_at(subject, std::slice::from_ref(&next)).await else {
                break;
            };
            (head, asked) = (head.merged(theirs), next.server);
        }
        Some(KeyHead { residence: None, ..head })
    }

    async fn head_at(self: &Arc<Self>, subject: &Subject, hints: &[Hint]) -> Option<KeyHead> {
        let (user, logs) = (subject.user, &self.key_logs);
        let may_answer = |hint: &&Hint| {
            hint.within_limits()
                && logs
                    .failure_at(hint)
                    .is_none_or(|(at, is_silent)| !is_silent && at.elapsed() >= RETRY_AFTER)
        };
        let ask = |hint| {
            Box::pin(async move {
                let link = Peer::new(&self.replica, hint);
                let heard =
                    timeout(PATIENCE, self.call_peer(&link, PeerRequest::KeyHead(user))).await;
                let is_silent = heard.is_err();
                let answer = match heard {
                    Ok(Some(Heard::Peer(PeerFrame::KeyHead(head)))) => Ok(Some(*head)),
                    Ok(Some(Heard::Peer(_))) => Ok(None),
                    _ => Err((Instant::now(), is_silent)),
                };
                logs.note_call(hint, answer.as_ref().err().copied());
                answer
            })
        };
        let calls = Some(Vec::from_iter(hints.iter().filter(may_answer).map(ask)));
        let head = futures::future::select_ok(calls.filter(|it| !it.is_empty())?).await.ok()?.0?;
        let is_theirs = head.certificate.keys(user).recovery == subject.keys.recovery
            && head.residence.iter().all(|it| it.within_limits())
            && self.replica.signatures.all_hold(subject.group, head.claims(user)).await;
        is_theirs.then_some(head)
    }
}
