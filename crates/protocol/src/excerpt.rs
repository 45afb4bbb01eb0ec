//! A statement signs a Merkle root of its heads, so that one head can be kept and shown without the
//! others. A snapshot's names every stream, and evidence would otherwise grow as their square.

use crate::head_path::levels;
use crate::{Claim, Hash, Head, HeadPath, PublicKey, Signed, Statement, Verdict};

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
