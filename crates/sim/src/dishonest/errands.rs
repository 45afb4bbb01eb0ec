//! Calls that a dishonest server makes of its own accord, under its key or as nobody.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use guildhall_host::{Call, Host, Lane, Route, Task};
use guildhall_protocol::{
    Ask, Chain, Content, Frame, GroupId, Hint, PublicKey, Request, Signature, Submit,
    decode_message,
};

use super::{Liar, Move, Role, trunks};
use crate::wire;

const ERRANDS: &[Move] = {
    use Move::*;
    &[ReplayRequest, ReplayRequest, SubmitLate, ReplayOpen, ForgeOpen, FollowStranger, FalseWitness]
};
/// Answers that are listened to at once.
const LISTENING_MAX: usize = 48;

struct Errands {
    liar: Liar,
    /// Every server, at its addresses of the start. They are public.
    hints: Vec<Hint>,
    /// One host that proves the server's key, and one that proves none.
    named: Host,
    nameless: Host,
    listening: VecDeque<Task>,
}

/// Runs errands for as long as the lies last, and then goes on listening to their answers.
pub async fn run(liar: Liar, name: String, hints: Vec<Hint>) {
    let stage = liar.adversary.stage.clone();
    let host = |address: String, key| {
        wire::tap(&stage, &address, stage.world.node(&address).start(key), None)
    };
    let named = host(format!("{name}-named:1"), Some(liar.server.0));
    let nameless = host(format!("{name}-nameless:1"), None);
    let mut errands = Errands { liar, hints, named, nameless, listening: VecDeque::new() };
    while stage.is_lying() {
        let routine = async {
            stage.dice.pause(1..stage.plan.dishonesty.errand_gap_ms).await;
            errands.fetch_chains().await;
            vec![stage.dice.pick(ERRANDS)]
        };
        let mut chosen = tokio::select! {
            biased;
            // Its last chance to be let in as a member.
            () = errands.liar.adversary.leaving.notified() => [Move::ReplayOpen, Move::ForgeOpen].repeat(4),
            chosen = routine => chosen,
        };
        errands.pass_on_stolen();
        chosen.retain(|chosen| stage.is_lying() && stage.plan.dishonesty.moves.contains(chosen));
        chosen.into_iter().for_each(|chosen| _ = errands.make(chosen));
    }
    std::future::pending().await
}

impl Errands {
    fn call_to(&self, server: PublicKey, route: Route, body: Bytes) -> Option<Call> {
        let hint = self.hints.iter().find(|hint| hint.server == server)?;
        let address = self.liar.stage().dice.pick(&hint.addresses).as_str().into();
        Some(Call { server: server.0, address, lane: Lane::Live, route, body })
    }

    fn any_server(&self) -> PublicKey {
        self.liar.stage().dice.pick(&self.hints).server
    }

    fn any<T: Clone>(&self, choices: &[T]) -> Option<T> {
        choices.get(self.liar.stage().dice.index(choices.len())).cloned()
    }

    async fn fetch_chains(&self) {
        let groups = self.liar.memory().groups.clone();
        futures::future::join_all(groups.into_iter().map(|group| self.fetch_chain(group))).await;
    }

    async fn fetch_chain(&self, group: GroupId) -> Option<()> {
        let known = self.liar.memory().chains.get(&group).cloned();
        let last = known.as_ref().map_or_else(|| self.any_server(), |known| known.current().server);
        let body = Request::Chain { group, known: 0, last: None }.to_bytes();
        let call = self.call_to(last, Route::Client, body)?;
        let frame = self.liar.ask(&*self.named.net, call).await?;
        let Frame::Chain(part) = decode_message(&frame[4..]).ok()? else { return None };
        if known.is_none_or(|known| known.records().len() < part.records.len()) {
            let chain = Chain::verify(group, &part.records).ok()?;
            self.liar.memory().chains.insert(group, Arc::new(chain));
        }
        Some(())
    }

    fn pass_on_stolen(&mut self) -> Option<()> {
        let (server, body) = self.liar.stolen_request()?;
        self.send(false, vec![self.call_to(server, Route::Client, body)?]);
        Some(())
    }

    fn make(&mut self, chosen: Move) -> Option<()> {
        let (role, call, is_named) = match chosen {
            Move::ReplayRequest => self.replay_request(),
            Move::SubmitLate => self.submit_late(),
            Move::FollowStranger => return self.follow_strangers(),
            Move::FalseWitness => self.false_witness(),
            _ => self.open_at_home(chosen),
        }?;
        self.liar.count(chosen, role);
        self.send(is_named, vec![call]);
        Some(())
    }

    /// Makes `calls` a little apart, and listens to their answers.
    fn send(&mut self, is_named: bool, calls: Vec<Call>) {
        let (liar, host) = (self.liar.clone(), if is_named { &self.named } else { &self.nameless });
        let net = host.net.clone();
        self.listening.retain(|task| !task.0.is_finished());
        self.listening.push_front(Task::spawn(async move {
            let listen = async |(index, call): (u64, Call)| {
                liar.stage().dice.pause(400 * index..400 * (index + index.min(1))).await;
                Some(liar.call(&*net, call).await.ok()?.count().await)
            };
            futures::future::join_all((0..).zip(calls).map(listen)).await;
        }));
        self.listening.truncate(LISTENING_MAX);
    }

    fn replay_request(&self) -> Option<(Role, Call, bool)> {
        let (dice, (route, body)) =
            (&self.liar.stage().dice, self.any(&self.liar.memory().requests)?);
        let body = if dice.one_in(3) { self.liar.altered(route, &body)? } else { body };
        let role = super::copies::request(route, &body).as_ref().map(super::copies::role_of_sender);
        let call = self.call_to(self.any_server(), route, body)?;
        Some((role.unwrap_or(Role::Home), call, route != Route::Client || dice.one_in(2)))
    }

    fn submit_late(&self) -> Option<(Role, Call, bool)> {
        let mut entries = self.liar.memory().entries.clone();
        if self.liar.stage().dice.one_in(2) {
            entries.retain(|(_, it)| !matches!(it.entry.content, Content::Message { .. }));
        }
        let (group, entry) = self.any(&entries)?;
        let tenure = *self.liar.memory().chains.get(&group)?.current();
        let submit = Submit {
            proof: None,
            sealed: None,
            group,
            tenure: tenure.number,
            record: None,
            nonce: [0; _],
            entries: vec![entry],
            home: None,
            extensions: <_>::default(),
        };
        let call =
            self.call_to(tenure.server, Route::Client, Request::Submit(submit).to_bytes())?;
        Some((Role::Home, call, false))
    }

    fn follow_strangers(&mut self) -> Option<()> {
        let chain = self.any(&Vec::from_iter(self.liar.memory().chains.values().cloned()))?;
        let (dice, tenure) = (&self.liar.stage().dice, chain.current());
        let bodies = trunks::prying(dice, &self.liar.memory(), (chain.group(), tenure.number));
        let call = self.call_to(tenure.server, Route::Trunk, Bytes::new())?;
        self.liar.count(Move::FollowStranger, Role::Home);
        self.send(true, bodies.into_iter().map(|body| Call { body, ..call.clone() }).collect());
        Some(())
    }

    fn false_witness(&self) -> Option<(Role, Call, bool)> {
        let mut memory = self.liar.memory();
        let snapshot = self.any(&memory.snapshots.values().collect::<Vec<_>>())?;
        let Frame::Snapshot { statement, .. } = snapshot else { return None };
        let (mut statement, dice) = (statement.value.clone(), &self.liar.stage().dice);
        let (group, chain) = (statement.group, memory.chains.get(&statement.group)?.clone());
        let (ended, key) = memory.key_before(group, chain.current().number)?;
        statement.tenure = dice.pick(&[ended, chain.current().number]);
        statement.heads.iter_mut().for_each(|head| head.position += dice.pick(&[1, 1000]));
        let statement = key.sign(statement);
        memory.perjuries.push(statement.clone());
        let witness =
            Request::Witness { group, chain: chain.part(0, None), statement: Some(statement) };
        let call = self.call_to(chain.current().server, Route::Client, witness.to_bytes())?;
        Some((Role::FormerAuthority, call, false))
    }

    /// Poses as a member at that member's home, with a secret of its own making.
    fn open_at_home(&self, chosen: Move) -> Option<(Role, Call, bool)> {
        let (stage, mut opens) = (self.liar.stage(), self.liar.memory().opens.clone());
        opens.retain(|ask| ask.value.via.is_some_and(|home| !stage.is_dishonest(home)));
        let mut ask = self.any(&opens[opens.len().saturating_sub(8)..])?;
        let secret = self.nameless.random.bytes();
        if chosen == Move::ForgeOpen {
            (ask.value.nonce, ask.signature) = (Ask::nonce_of(&secret), Signature::ZERO);
            self.liar.memory().forged_nonces.insert(ask.value.nonce);
        }
        let Ask { group, tenure, via, .. } = ask.value;
        let request = match stage.dice.one_in(4) {
            true => Request::Ask(ask),
            false => Request::for_ask(&stage.dice.key(), ask, secret),
        };
        let call = self.call_to(via?, Route::Client, request.to_bytes())?;
        Some((self.liar.role(group, tenure), call, false))
    }
}
