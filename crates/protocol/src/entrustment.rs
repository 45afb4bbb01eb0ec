//! A tenure's word that a handoff's target has a whole copy. If the source is lost before its release is
//! known, or a loss passes that copy over, the owner can have the group go on there.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Signature;

/// What a [loss](crate::Loss) has of that word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Entrustment {
    /// Its server needs none.
    None,
    /// It was given after the record that the loss follows.
    Last(Signature),
    /// It was given when the chain had so many `records`, and another loss has come since.
    Earlier {
        #[allow(missing_docs)]
        records: u32,
        #[allow(missing_docs)]
        signature: Signature,
    },
}

impl Serialize for Entrustment {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

/// Earlier releases had an optional signature. Its bytes are the same, but not its saved text.
impl<'de> Deserialize<'de> for Entrustment {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Text {
            Present(#[serde(with = "Entrustment")] Entrustment),
            Optional(Option<Signature>),
        }
        if !deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        Ok(match Text::deserialize(deserializer)? {
            Text::Present(word) => word,
            Text::Optional(signature) => signature.map_or(Self::None, Self::Last),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;

    #[test]
    fn the_text_of_every_release_is_read() {
        let signature = SecretKey::from_seed([1; 32]).sign_digest(&crate::Hash::ZERO);
        let read = |text| serde_json::from_value::<Entrustment>(text).unwrap();
        let (none, last) = (Entrustment::None, Entrustment::Last(signature));
        assert_eq!(read(serde_json::json!(null)), none);
        assert_eq!(read(serde_json::json!(signature)), last);
        for word in [none, last, Entrustment::Earlier { records: 3, signature }] {
            assert_eq!(read(serde_json::json!(word)), word);
        }
    }
}
