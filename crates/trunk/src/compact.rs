//! Short encodings for a home's readers and their grants, since all of those cross at once when a
//! trunk or a group moves.

/// Changes, with each run's group and tenure given once.
pub(crate) mod runs {
    use guildhall_protocol::GroupId;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(
        all: &[(GroupId, u32, T)],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let runs = all.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1));
        let runs = runs.map(|run| (run[0].0, run[0].1, Vec::from_iter(run.iter().map(|it| &it.2))));
        Vec::from_iter(runs).serialize(serializer)
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<(GroupId, u32, T)>, D::Error> {
        let runs = Vec::<(GroupId, u32, Vec<T>)>::deserialize(deserializer)?.into_iter();
        Ok(runs
            .flat_map(|(id, tenure, run)| run.into_iter().map(move |it| (id, tenure, it)))
            .collect())
    }
}

/// Grants, with all but `joined` given once for those that share it.
pub(crate) mod grants {
    use std::collections::BTreeSet;

    use guildhall_protocol::{PublicKey, StreamId};
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::grant::Grant;

    /// A stream, its size, and a floor unless that is the reader's join.
    type Terms = (StreamId, u64, Option<u64>);
    /// Each grant is the number of its terms, and `joined`.
    type Reader = (PublicKey, Vec<(u32, u64)>);

    pub fn serialize<S: Serializer>(
        all: &[(PublicKey, Vec<Grant>)],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let terms_of =
            |it: &Grant| (it.stream, it.size, (it.floor != it.joined).then_some(it.floor));
        let terms = BTreeSet::from_iter(all.iter().flat_map(|(_, own)| own).map(terms_of));
        let terms: Vec<Terms> = terms.into_iter().collect();
        let pack =
            |it: &Grant| (terms.partition_point(|each| *each < terms_of(it)) as u32, it.joined);
        let readers: Vec<Reader> =
            all.iter().map(|(user, own)| (*user, own.iter().map(pack).collect())).collect();
        (terms, readers).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<(PublicKey, Vec<Grant>)>, D::Error> {
        let (terms, readers) = <(Vec<Terms>, Vec<Reader>)>::deserialize(deserializer)?;
        let unpack = |(number, joined): (u32, u64)| {
            let &(stream, size, floor) = terms.get(number as usize)?;
            Some(Grant { stream, floor: floor.unwrap_or(joined), joined, size })
        };
        let reader =
            |(user, own): Reader| Some((user, own.into_iter().map(unpack).collect::<Option<_>>()?));
        let all: Option<_> = readers.into_iter().map(reader).collect();
        all.ok_or_else(|| D::Error::custom("a grant names terms that are not listed"))
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{GroupId, PublicKey, StreamId, decode, encode};
    use serde::{Deserialize, Serialize};

    use crate::grant::Grant;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Both(
        #[serde(with = "super::runs")] Vec<(GroupId, u32, PublicKey)>,
        #[serde(with = "super::grants")] Vec<(PublicKey, Vec<Grant>)>,
    );

    #[test]
    fn a_reader_of_two_streams_takes_under_100_bytes_both_ways() {
        let change = |n: u8| (GroupId::ZERO, u32::from(n / 100), PublicKey([n; 32]));
        let grants = |n: u8| {
            let whole = Grant { stream: StreamId::ZERO, floor: 0, joined: n.into(), size: 300 };
            let recent = Grant { stream: StreamId([1; 32]), floor: n.into(), ..whole };
            (PublicKey([n; 32]), vec![whole, recent])
        };
        let both = Both((0..200).map(change).collect(), (0..200).map(grants).collect());
        let bytes = encode(&both);
        assert!(bytes.len() < 200 * 100);
        assert_eq!(decode::<Both>(&bytes).unwrap(), both);
    }
}
