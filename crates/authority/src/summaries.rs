//! Answers of one small statement: the heads of a user's streams, a link's homes, or a preview.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use guildhall_protocol::{
    Admission, Ask, Frame, Hash, Operation, PublicKey, Refusal, Request, Signed, Statement, Verdict,
};
use guildhall_replica::{Answer, Load, Reply, after_word, bad_request, one};
use guildhall_trunk::{Down, Passed};
use tokio::task::coop::consume_budget;

use crate::LocalTenure;
use crate::access::Grant;
use crate::local_tenure::ConfirmedCut;

impl LocalTenure {
    pub async fn summary(self, ask: Signed<Ask>, relay: Option<PublicKey>) -> Answer {
        let _ticket = self.replica().admission.admit(vec![Load::Replica])?;
        let cut = self.current().await?;
        Ok(one(self.summarize(&cut, &ask, relay).await?))
    }

    /// Answers the spot checks that `home` has gathered, in one turn and from one cut.
    pub(crate) async fn check_all(self, home: PublicKey, checks: &[Arc<Passed>]) -> Answer {
        let (group, tenure) = (self.id.group, self.id.number);
        let asks = checks.iter().map(|passed| match &passed.request {
            Request::Ask(ask) if passed.is_check((group, tenure), home) => Some(ask),
            _ => None,
        });
        let asks = asks.collect::<Option<Vec<_>>>();
        let asks = asks.ok_or_else(|| bad_request("only one group's spot checks go together"))?;
        let turn = match self.turn_to_answer(asks[0], Some(home)).await {
            Ok(turn) => turn,
            Err(refusal) => return self.without_turn(refusal, Some(home)),
        };
        let _ticket = self.replica().admission.admit(vec![Load::Replica])?;
        let cut = self.current().await?;
        let answer = async |(ask, passed): (_, &Arc<Passed>)| {
            consume_budget().await;
            let local = self.clone().stapling(passed.wanted.clone());
            local.summarize(&cut, ask, Some(home)).await.unwrap_or_else(|Reply(it)| {
                if Frame::is_verdicts(&it) { local.stapled(it) } else { it }
            })
        };
        let frames = join_all(Vec::from_iter(asks.into_iter().zip(checks).map(answer))).await;
        let word = turn.and_then(|turn| self.end_turn(turn));
        Ok(after_word(word, one(Down::Checked(frames).to_bytes())))
    }

    async fn summarize(
        &self,
        cut: &ConfirmedCut,
        ask: &Signed<Ask>,
        relay: Option<PublicKey>,
    ) -> Answer<Bytes> {
        let (user, claims) = (ask.value.user, ask.claims());
        let digest = claims[0].digest;
        let authentic = self.is_known_to(relay, cut, &ask.value)
            || self.replica().signatures.all_hold(self.id.group, claims).await;
        self.check_ask(cut, ask, digest, authentic).await?;
        cut.check_asker(&ask.value, relay).map_err(|refusal| cut.refuse(digest, refusal))?;
        let statement = match &ask.value.operation {
            Operation::Homes => {
                cut.group.member(&user).ok_or_else(|| cut.refuse(digest, Refusal::NoAccess))?;
                let homes = cut.group.hints_for_link(self.replica().config.key.public());
                let last = cut.group.tenure.chain.last();
                return Err(cut.verdict(digest, Verdict::Homes { homes, last }));
            }
            Operation::Preview(admission) => {
                Box::pin(self.preview(cut, (user, *admission), digest)).await?
            }
            operation => {
                let (wide, is_wanted) = (self.id.group.stream(), ask.value.wants_circle());
                let mut grants = cut.grants_with(user, &operation.channels());
                grants.retain(|it| {
                    it.stream() == wide || it.stream().is_channel() || is_wanted(&it.stream())
                });
                let heads = Vec::from_iter(grants.iter().map(Grant::head));
                match operation.holds(&heads) {
                    true => cut.sign(Some(digest), Vec::new(), vec![Verdict::Current]),
                    false => cut.sign(Some(digest), heads, Vec::new()),
                }
            }
        };
        Ok(self.stapled(Frame::Verdicts(statement).to_bytes()))
    }

    /// Whether `ask` is a spot check whose answer shows `relay` only what its trunk may be sent anyway,
    /// and that can change nothing. Its signature, which would cost more than all the rest, is then the
    /// home's to check.
    fn is_known_to(&self, relay: Option<PublicKey>, cut: &ConfirmedCut, ask: &Ask) -> bool {
        let is_home =
            |home| cut.group.member(&ask.user).is_some_and(|it| it.profile.home == Some(home));
        matches!(ask.operation, Operation::Check { .. })
            && ask.certificate.is_none()
            && relay.is_some_and(|home| ask.via == Some(home) && is_home(home))
            && self.check_blocks(ask.user).is_ok()
    }

    async fn preview(
        &self,
        cut: &ConfirmedCut,
        (user, admission): (PublicKey, Admission),
        request: Hash,
    ) -> Answer<Signed<Statement>> {
        self.check_blocks(user)?;
        let claims = vec![admission.claim((self.id.group, self.id.group.stream(), user))];
        let is_signed = self.replica().signatures.all_hold(self.id.group, claims).await;
        let wide = cut.group.group_wide().filter(|_| is_signed).ok_or(Refusal::InviteInvalid);
        let preview = wide.and_then(|_| cut.group.preview((user, admission), cut.time));
        let preview = preview.map_err(|refusal| cut.refuse(request, refusal))?;
        let invite = wide.ok().and_then(|it| it.state().live_invite(&admission.invite, cut.time));
        let mut lasts = invite.map(|it| it.expires).into_iter().chain(admission.pass);
        lasts.try_for_each(|last| self.check_unexpired(cut, last))?;
        let (heads, verdict) = (vec![preview.header.head()], Verdict::Preview(preview.into()));
        Ok(cut.sign(Some(request), heads, vec![verdict]))
    }
}
