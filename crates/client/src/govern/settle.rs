//! What an owner does when her group's chain has rival branches.

use std::collections::BTreeSet;

use futures::future::join_all;
use guildhall_flow::WAIT_LIMIT;
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Chain, ChainPart, Contest, CopyChoice, Frame, Hint, Problem, Refusal, Request, Tagged, Tenure,
};

use crate::govern::with_room;
use crate::{Error, Group};

/// Each answer can name further servers, which are asked in the next round.
const ROUNDS_MAX: usize = 3;

/// The end of one branch of a group's chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Branch {
    /// All of it.
    pub chain: Chain,
    /// Its last server, if anyone has said where that is.
    pub server: Option<Hint>,
    /// Whether another branch stops it.
    pub is_stopped: bool,
}

/// What the servers have shown.
#[derive(Default)]
struct Gathered {
    branches: Vec<Branch>,
    /// Each server that was asked, with the branch that it is on.
    answers: Vec<(Hint, Result<Chain, Error>)>,
}

impl Gathered {
    /// Keeps `chain` unless another continues or beats it.
    fn add(&mut self, chain: Chain) {
        self.branches.retain(|it| !it.chain.contest(&chain).is_better());
        if self.branches.iter().all(|it| it.chain.contest(&chain) == Contest::Undecided) {
            self.branches.push(Branch { chain, server: None, is_stopped: false });
        }
    }
}

impl Group {
    /// The branches that any server shows of the group's chain, other than those that have lost. It asks
    /// all that this client knows of, and those that they name. More than one need [`Self::settle`].
    pub async fn branches(&self) -> Vec<Branch> {
        self.gather().await.branches
    }

    /// As the owner, has the group go on along the branch of `server`, from its copy, by a declared loss.
    /// **What was written on the other branches is lost**, and their readers are told so. Returns the
    /// tenure that serves. With no dispute nothing is ordered, so it is safe to repeat.
    ///
    /// If the group was passed on in one branch, only its newest owner may do this.
    pub async fn settle(&self, server: &Hint) -> Result<Tenure, Error> {
        self.add_hint(server.clone());
        let Gathered { branches, answers } = self.gather().await;
        let own = answers.iter().find(|(hint, _)| hint == server).ok_or(Refusal::NoSuchTarget)?;
        let own = own.1.clone()?;
        let (kept, rivals): (Vec<_>, Vec<_>) = (branches.into_iter().map(|it| it.chain))
            .partition(|it| own.contest(it) != Contest::Undecided);
        let kept = kept.into_iter().next().unwrap_or(own);
        match rivals.iter().any(|rival| kept.is_in_dispute_with(rival)) {
            true => self.order_settlement(server, kept, &rivals).await?,
            false => drop(self.learn(&kept.part(0, None), None)),
        }
        let reached = answers.into_iter().filter(|(_, answer)| answer.is_ok());
        self.show_chain_to(reached.map(|(hint, _)| hint).collect()).await;
        self.probe().await.and_then(|_| self.serving())
    }

    async fn order_settlement(
        &self,
        hint: &Hint,
        kept: Chain,
        rivals: &[Chain],
    ) -> Result<(), Error> {
        let (client, server) = (self.client(), hint.server);
        let due = with_room(&kept)?.settling_order(server, rivals);
        let (owner, key) = due.giver(&kept);
        let is_hers = |it: &&Chain| (it.owner(), it.provisions().owner_key) == (owner, key);
        let hers = rivals.iter().chain([&kept]).find(is_hers).filter(|_| owner == client.user());
        let rival_loss = rivals.iter().map(|it| it.current().loss).max().unwrap_or(0);
        let (hers, choice) = (hers.ok_or(Refusal::NotAllowed)?, CopyChoice::Kept { rival_loss });
        let request = self.loss_request([&kept, hers], &due, (choice, false))?;
        let part = self.chain_from(&client.link(hint), &request).await?;
        let chain = Chain::verify(self.id(), &part.records)
            .map_err(|error| Error::of_check(server, error.into()))?;
        if chain.last() == kept.last() {
            return Err(Error::Declined { server, problem: Problem::NotAllowed });
        }
        chain.orders().find(|it| *it == due.digest()).ok_or(Refusal::StaleChain)?;
        self.change_to(chain, part.card)
    }

    async fn gather(&self) -> Gathered {
        let mut hints = Vec::from_iter(self.finder().directory.sources().cloned());
        hints.extend(self.client().options().home.clone());
        let (mut found, mut asked) = (Gathered::default(), BTreeSet::new());
        self.chain().into_iter().for_each(|own| found.add(Chain::clone(&own)));
        for _ in 0..ROUNDS_MAX {
            let due =
                Vec::from_iter(hints.iter().filter(|it| asked.insert(Hint::clone(it))).cloned());
            let answers = join_all(due.iter().map(|hint| self.branches_at(hint))).await;
            for (hint, answer) in due.into_iter().zip(answers) {
                for (chain, server) in answer.iter().flatten() {
                    found.add(chain.clone());
                    hints.extend(server.clone());
                }
                found.answers.push((hint, answer.map(|mut all| all.swap_remove(0).0)));
            }
        }
        let chains = Vec::from_iter(found.branches.iter().map(|it| it.chain.clone()));
        for branch in &mut found.branches {
            let reached = found.answers.iter().filter(|it| it.1.is_ok()).map(|it| &it.0);
            let server = branch.chain.current().server;
            branch.server = reached.chain(&hints).find(|it| it.server == server).cloned();
            branch.is_stopped = chains.iter().any(|it| branch.chain.yields_to(it));
        }
        found
    }

    /// The branch that the server at `hint` is on, and then its rivals, each with its last server.
    async fn branches_at(&self, hint: &Hint) -> Result<Vec<(Chain, Option<Hint>)>, Error> {
        let (client, server) = (self.client(), hint.server);
        let (link, request) =
            (client.link(hint), Request::Compare { group: self.id(), chain: None });
        let answer = client.call_within(WAIT_LIMIT, &link, &request).await;
        let Frame::Branches { chain, rivals } = answer? else {
            return Err(Error::Lied { server, lie: Lie::Shape });
        };
        let verify = |ChainPart { records, card, .. }| match Chain::verify(self.id(), &records) {
            Ok(chain) => Ok((chain, card.filter(|it| it.is_valid()).map(|it| it.value.hint))),
            Err(error) => Err(Error::of_check(server, error.into())),
        };
        [chain].into_iter().chain(rivals).map(verify).collect()
    }

    /// Shows a new record to the standby, and to every other server known. The authority may be cut off
    /// from them, and a rescue that lacked the record would begin a rival branch.
    pub(crate) async fn spread_chain(&self) {
        let hints = Vec::from_iter(self.finder().directory.sources().cloned());
        self.show_chain_to(hints).await;
    }

    async fn show_chain_to(&self, mut hints: Vec<Hint>) {
        let authority = self.chain().map(|chain| chain.current().server);
        hints.retain(|hint| Some(hint.server) != authority);
        join_all(hints.iter().map(|hint| self.clone().witness(self.client().link(hint), None)))
            .await;
    }
}
