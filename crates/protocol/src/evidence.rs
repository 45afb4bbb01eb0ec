//! Portable proof that an authority signed two histories.

use serde::{Deserialize, Serialize};

use crate::verify::check_statement;
use crate::{
    Addressed, Ask, Chain, Content, Head, Past, Record, Salt, Secret, Signature, Signed, Statement,
    StreamId, Tag, Tagged, hash,
};

/// Two things that an honest authority never both signs. Checking it needs no network.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evidence {
    /// Different ids for one position.
    Fork { chain: Chain, statements: [Signed<Statement>; 2] },
    /// A head beyond its own tenure's seal.
    BeyondSeal { chain: Chain, statement: Signed<Statement>, seal: Addressed },
    /// Two records that each follow the chain's last one, such as two releases. The finding names
    /// the group-wide stream, and as its position their index in the chain.
    Branches { chain: Chain, records: [Record; 2] },
    /// The second statement has a head whose `past` has another id in the place of one of the first's.
    OtherPast { chain: Chain, statements: [Signed<Statement>; 2], past: Past },
    /// The second statement answers `ask`, which was made after the first, with a shorter stream.
    Rollback {
        chain: Chain,
        statements: [Signed<Statement>; 2],
        ask: Box<Ask>,
        precedents: Precedents,
    },
}

/// Signatures that a reader held when it made an ask. Nobody can guess one, so a nonce that is derived
/// from them proves the answer to be later, whatever its date.
#[allow(missing_docs)]
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precedents {
    pub salt: Salt,
    pub signatures: Vec<Signature>,
}

impl Precedents {
    /// The secret of that ask.
    pub fn secret(&self) -> Secret {
        *hash(Tag::Precedents, self).0.first_chunk().expect("a hash is longer")
    }
}

/// What checked evidence proves.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    pub stream: StreamId,
    pub position: u64,
    /// The signers, which may be one tenure twice.
    pub tenures: [u32; 2],
}

/// The evidence proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    /// A signature is not by the tenure named.
    #[error("a signature in the evidence is not the authority's")]
    Signature,
    /// Both things can be true.
    #[error("the signed heads do not conflict")]
    NoConflict,
}

impl Evidence {
    /// The chain that names the signers.
    pub fn chain(&self) -> &Chain {
        match self {
            Self::Fork { chain, .. }
            | Self::BeyondSeal { chain, .. }
            | Self::Branches { chain, .. }
            | Self::OtherPast { chain, .. }
            | Self::Rollback { chain, .. } => chain,
        }
    }

    /// What it proves.
    pub fn check(&self) -> Result<Finding, EvidenceError> {
        let chain = self.chain();
        let signed =
            |statement| check_statement(chain, statement).or(Err(EvidenceError::Signature));
        let (head, tenures) = match self {
            Self::Branches { records, .. } => {
                for record in records {
                    let branch = chain.clone().appended(std::slice::from_ref(record));
                    branch.or(Err(EvidenceError::Signature))?;
                }
                let (stream, position) = (chain.group().stream(), chain.records().len() as u64);
                let finding = Finding { stream, position, tenures: [chain.current().number; 2] };
                return Record::accuse_tenure(records)
                    .then_some(finding)
                    .ok_or(EvidenceError::NoConflict);
            }
            Self::Fork { statements: [first, second], .. } => {
                let (first, second) = (signed(first)?, signed(second)?);
                let others: Vec<Head> = second.commits().collect();
                let rival = |head: &Head| {
                    let place = |head: &Head| (head.stream, head.position);
                    others.iter().any(|other| place(other) == place(head) && other.id != head.id)
                };
                (first.commits().find(rival), [first.tenure, second.tenure])
            }
            Self::OtherPast { statements: [first, second], past, .. } => {
                let (first, second) = (signed(first)?, signed(second)?);
                let is_proven = second.heads.contains(&past.header.head()) && past.holds();
                let rival = |head: &Head| is_proven && past.contradicts(head);
                (first.commits().find(rival), [first.tenure, second.tenure])
            }
            Self::Rollback { statements: [first, second], ask, precedents, .. } => {
                let is_later = precedents.signatures.contains(&first.signature)
                    && ask.nonce == Ask::nonce_of(&precedents.secret())
                    && second.value.request == Some(ask.digest())
                    && first.value.tenure == second.value.tenure;
                let (first, second) = (signed(first)?, signed(second)?);
                let is_cut = |old: &Head| {
                    second
                        .heads
                        .iter()
                        .any(|it| it.stream == old.stream && it.position < old.position)
                };
                (first.commits().find(|old| is_later && is_cut(old)), [first.tenure; 2])
            }
            Self::BeyondSeal { statement, seal: Addressed { stream, entry }, .. } => {
                let statement = signed(statement)?;
                let key = chain.tenure(statement.tenure).map(|tenure| tenure.key);
                if key != Some(entry.author) || !entry.is_authentic(chain.group(), *stream) {
                    return Err(EvidenceError::Signature);
                }
                let beyond = |head: &Head| {
                    head.stream == *stream
                        && matches!(entry.content, Content::Seal { position, .. } if head.position > position)
                };
                (statement.commits().find(beyond), [statement.tenure; 2])
            }
        };
        // Across a loss, an index is used again with nobody at fault.
        let [first, second] = tenures.map(|number| chain.tenure(number).map(|it| it.loss));
        let head = head.filter(|_| first == second).ok_or(EvidenceError::NoConflict)?;
        let (stream, tenure) = (head.stream, chain.tenure(tenures[0]));
        let position =
            tenure.map_or(head.position, |it| it.first_position().saturating_add(head.position));
        Ok(Finding { stream, position, tenures })
    }
}

impl Chain {
    /// The proof that a tenure signed both this chain's record and that of `rival` where they part.
    /// There is none if either is a loss.
    pub fn evidence_against(&self, rival: &Self) -> Option<Evidence> {
        let fork = self.fork(rival)?;
        let records = [self, rival].map(|chain| chain.records()[fork].clone());
        Record::accuse_tenure(&records).then_some(())?;
        let chain = self.up_to(fork).ok()?;
        Some(Evidence::Branches { chain, records })
    }
}
