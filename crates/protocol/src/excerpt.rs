//! A statement signs a Merkle root of its heads, so that one head can be kept and shown without the
//! others. A snapshot's names every stream, and evidence would otherwise grow as their square.

use serde::{Deserialize, Serialize};

use crate::{
    Claim, Hash, Head, PublicKey, Signed, Statement, Tag, Tagged, Verdict, bounded, hash, tree,
};

/// Enough for the most heads that a statement can have.
const DEPTH_MAX: usize = crate::limits::SNAPSHOT_STREAMS_MAX.ilog2() as usize;

/// The way from one head to the root of them all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadPath {
    /// Its place among them.
    pub index: u32,
    /// From the leaves up.
    #[serde(deserialize_with = "bounded::list::<DEPTH_MAX, _, _>")]
    pub siblings: Vec<Hash>,
}

/// Each level of the tree, from the leaves up to the root.
fn levels(heads: &[Head]) -> impl Iterator<Item = Vec<Hash>> {
    let leaves = Vec::from_iter(heads.iter().map(|head| hash(Tag::Head, head)));
    let parent = |pair: &[Hash]| tree::parent(&pair[0], pair.get(1).unwrap_or(&Hash::ZERO));
    std::iter::successors(Some(leaves), move |level| {
        (level.len() > 1).then(|| level.chunks(2).map(parent).collect())
    })
}

impl HeadPath {
    fn root(&self, head: &Head) -> Hash {
        let up = |node, (level, sibling)| match self.index >> level & 1 {
            0 => tree::parent(&node, sibling),
            _ => tree::parent(sibling, &node),
        };
        (0..DEPTH_MAX).zip(&self.siblings).fold(hash(Tag::Head, head), up)
    }
}

impl Tagged for Statement {
    const TAG: Tag = Tag::Statement;

    fn digest(&self) -> Hash {
        let (root, verdicts) = match (&self.heads[..], &self.verdicts[..]) {
            ([head], [verdicts @ .., Verdict::Among(path)]) => (path.root(head), verdicts),
            ([] | [_], _) => return self.flat_digest(),
            (heads, verdicts) => (levels(heads).last().expect("it has leaves")[0], verdicts),
        };
        hash(Tag::Heads, &(self.heading(), root, verdicts))
    }
}

impl Statement {
    /// What releases up to 0.4.0 signed, however many heads there were.
    pub fn flat_digest(&self) -> Hash {
        hash(Self::TAG, self)
    }
}

impl Signed<Statement> {
    /// Whether `key` signed this statement, which may have been kept from an earlier release.
    pub fn is_by(&self, key: PublicKey) -> bool {
        let claim = self.claim(key);
        let is_flat = || Claim { digest: self.value.flat_digest(), ..claim }.holds();
        claim.holds() || self.value.heads.len() > 1 && is_flat()
    }

    /// For each of several heads, a statement of that head alone. The signature holds for it if it
    /// was made over the root.
    pub fn excerpts(&self) -> impl Fn(&Head) -> Option<Self> {
        let (Statement { heads, verdicts, .. }, signature) = (&self.value, self.signature);
        let levels = Vec::from_iter(levels(heads).take_while(|level| level.len() > 1));
        move |head| {
            let index = heads.iter().position(|it| it == head).filter(|_| heads.len() > 1)?;
            let sibling = |(depth, level): (usize, &Vec<Hash>)| {
                level.get(index >> depth ^ 1).copied().unwrap_or(Hash::ZERO)
            };
            let siblings = levels.iter().enumerate().map(sibling).collect();
            let path = Verdict::Among(HeadPath { index: index as u32, siblings });
            let (heads, verdicts) = (vec![*head], [&verdicts[..], &[path]].concat());
            let extensions = self.value.extensions.clone();
            Some(Self { value: Statement { heads, verdicts, extensions, ..self.value }, signature })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CommitId, GroupId, SecretKey, StreamId, decode, encode};

    #[test]
    fn each_head_of_a_statement_is_signed_alone_and_no_other_is() {
        let key = SecretKey::from_seed([1; 32]);
        let head = |position| Head { stream: StreamId::ZERO, position, id: CommitId::ZERO };
        for count in [2, 3, 4, 5, 9, 2048] {
            let tail = Statement::of_tail(GroupId::ZERO, 0, 0, head(0));
            let (heads, verdicts) = ((0..count).map(head).collect(), vec![Verdict::Joined; 257]);
            let whole = key.sign(Statement { heads, verdicts, ..tail });
            let excerpt = whole.excerpts();
            for position in [0, count / 2, count - 1] {
                let mut one: Signed<Statement> =
                    decode(&encode(&excerpt(&head(position)).unwrap())).unwrap();
                assert!(one.claim(key.public()).holds(), "{position} of {count}");
                one.value.heads[0] = head(count);
                assert!(!one.claim(key.public()).holds());
            }
            assert_eq!(excerpt(&head(count)), None);
        }
    }
}
