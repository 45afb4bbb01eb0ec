//! What authors sign.

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::hash_parts;
use crate::content::texts;
use crate::marks::mark;
use crate::{
    Admission, Annex, Claim, Contact, Content, Cover, Extension, FORMAT_3, FORMAT_VERSION, GroupId,
    Hash, Keys, NewOwner, PublicKey, Salt, SecretKey, Signature, StreamId, Tag, Time, hash,
};

/// A signed entry. Its group and stream are signed too, but travel beside it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Entry {
    /// The format. Only an [upgrade](Content::Upgrade) has another than its stream's.
    pub version: u8,
    /// A member, or a tenure key.
    pub author: PublicKey,
    /// See [`Salt`].
    pub salt: Salt,
    /// The last time at which it may be committed.
    pub deadline: Time,
    /// What it says.
    pub content: Content,
    /// See [`Annex`].
    #[serde(default)]
    pub annex: Annex,
    /// The author's signature.
    pub signature: Signature,
}

/// The hashes that follow from an entry and its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryHashes {
    /// What the author signed.
    pub digest: Hash,
    /// Covers the signature too. Identifies the entry for retries.
    pub entry: Hash,
    /// Hides the author until they open it.
    pub author: Hash,
}

impl Entry {
    /// Signs `content`, for its [first turn](Content::first_turn) if it takes one. For a circle's creation, `stream` is ignored.
    pub fn sign(
        author: &SecretKey,
        group: GroupId,
        stream: StreamId,
        salt: Salt,
        deadline: Time,
        content: Content,
    ) -> Self {
        Self::sign_in(FORMAT_VERSION, author, group, stream, salt, deadline, content)
    }

    /// As [`Self::sign`], for a stream in the format `version`.
    pub fn sign_in(
        version: u8,
        author: &SecretKey,
        group: GroupId,
        stream: StreamId,
        salt: Salt,
        deadline: Time,
        content: Content,
    ) -> Self {
        Self::unsigned_in(version, author, salt, deadline, content).signed(author, group, stream)
    }

    /// What [`Self::sign_in`] signs.
    pub fn unsigned_in(
        version: u8,
        author: &SecretKey,
        salt: Salt,
        deadline: Time,
        content: Content,
    ) -> Self {
        let entry = Self::unsigned(author, salt, deadline, content);
        let annex = if version < FORMAT_3 { Annex::default() } else { entry.annex };
        Self { version, annex, ..entry }
    }

    /// What [`Self::sign`] signs, for a caller who changes it first.
    pub fn unsigned(author: &SecretKey, salt: Salt, deadline: Time, content: Content) -> Self {
        let (version, author, signature) = (FORMAT_VERSION, author.public(), Signature::ZERO);
        let annex = Annex { turn: content.first_turn(), ..Annex::default() };
        Self { version, author, salt, deadline, content, annex, signature }
    }

    /// The entry with its covers and its signature.
    pub fn signed(mut self, author: &SecretKey, group: GroupId, stream: StreamId) -> Self {
        self.annex.covers = self.new_covers(author);
        Self { signature: author.sign_digest(&self.digest(group, stream)), ..self }
    }

    /// A circle is named after its creation, so that entry is signed for no stream.
    fn signed_for(&self, group: GroupId, stream: StreamId) -> StreamId {
        let creates_circle =
            matches!(self.content, Content::Create { .. }) && stream != group.stream();
        if creates_circle { StreamId::ZERO } else { stream }
    }

    /// What the author signs.
    fn digest(&self, group: GroupId, stream: StreamId) -> Hash {
        let stream = self.signed_for(group, stream);
        let stripped = self.stripped();
        let Self { version, author, salt, deadline, content, annex, .. } =
            stripped.as_ref().unwrap_or(self);
        // The same bytes, in one write instead of sixteen.
        let salt = u128::from_le_bytes(*salt);
        let fields = (group, stream, version, author, salt, deadline, content);
        match *version < FORMAT_3 {
            true => hash(Tag::Entry, &fields),
            false => hash(Tag::Entry, &(fields, annex)),
        }
    }

    /// The entry's hashes in `stream`.
    pub fn hashes(&self, group: GroupId, stream: StreamId) -> EntryHashes {
        self.hashes_from(self.digest(group, stream))
    }

    /// As [`Self::hashes`], given the entry's own encoding.
    pub(crate) fn hashes_of(
        &self,
        encoded: &[u8],
        group: GroupId,
        stream: StreamId,
    ) -> EntryHashes {
        if self.annex.covers.iter().any(Option::is_some) {
            return self.hashes(group, stream);
        }
        let (stream, signed) =
            (self.signed_for(group, stream), encoded.len() - size_of::<Signature>());
        self.hashes_from(hash_parts(Tag::Entry, [&group.0, &stream.0, &encoded[..signed]]))
    }

    fn hashes_from(&self, digest: Hash) -> EntryHashes {
        let entry = hash_parts(Tag::SignedEntry, [&digest.0, &self.signature.0]);
        EntryHashes { digest, entry, author: Self::author_hash(self.author, self.salt_hash()) }
    }

    /// What a [`Content::Retract`] of this entry reveals.
    pub fn salt_hash(&self) -> Hash {
        hash_parts(Tag::Salt, [&self.salt])
    }

    /// The author hash that `salt_hash` opens.
    pub fn author_hash(author: PublicKey, salt_hash: Hash) -> Hash {
        hash_parts(Tag::Author, [&author.0, &salt_hash.0])
    }

    /// The circle that this entry creates, if it is a [`Content::Create`].
    pub fn circle(&self, group: GroupId) -> StreamId {
        let mut id = hash(Tag::Circle, &self.digest(group, StreamId::ZERO)).0;
        if let (FORMAT_3.., Content::Create { history, .. }) = (self.version, &self.content) {
            mark(&mut id, *history);
        }
        StreamId(id)
    }

    /// The signatures that every reader checks: the author's, and those of a certificate.
    pub fn author_claims(&self, hashes: &EntryHashes) -> impl Iterator<Item = Claim> + use<> {
        let own = Claim { key: self.author, digest: hashes.digest, signature: self.signature };
        let certified = match &self.content {
            Content::Certify { user, certificate }
            | Content::CertifyAtHome { user, certificate } => Some(certificate.claims(*user)),
            _ => None,
        };
        let moved = match &self.content {
            Content::Rehome { user, recovery, residence } => {
                Some(residence.claim(*user, *recovery))
            }
            _ => None,
        };
        own.under(self.annex.signer.certificate())
            .chain(certified.into_iter().flatten())
            .chain(moved)
    }

    /// Whether [those](Self::author_claims) hold.
    pub fn is_authentic(&self, group: GroupId, stream: StreamId) -> bool {
        self.author_claims(&self.hashes(group, stream)).all(|claim| claim.holds())
    }

    /// Every signature in the entry. The fold assumes that they all hold.
    pub fn claims(
        &self,
        group: GroupId,
        stream: StreamId,
        hashes: &EntryHashes,
    ) -> impl Iterator<Item = Claim> + use<> {
        let inner = match &self.content {
            Content::Join { .. } => {
                self.admission().map(|it| it.claim((group, stream, self.author)))
            }
            // Later it may be a recovery key's, which the chain knows and checks.
            Content::PassOwnership { record: Some(record), .. } if self.version < FORMAT_3 => {
                Some(record.claim(self.author))
            }
            _ => None,
        };
        let cards = match &self.content {
            Content::Home { contacts, .. } => contacts.iter().filter_map(Contact::claim).collect(),
            _ => Vec::new(),
        };
        self.author_claims(hashes).chain(inner).chain(cards)
    }

    /// Who this entry takes out of its stream, if they were in it.
    pub fn removes(&self) -> Option<PublicKey> {
        match self.content {
            Content::Leave => Some(self.author),
            Content::Kick { user } | Content::Ban { user } | Content::Removal { user } => {
                Some(user)
            }
            _ => None,
        }
    }

    /// Who this entry puts into its stream.
    pub fn admits(&self) -> Option<PublicKey> {
        match self.content {
            Content::Create { .. } | Content::Join { .. } | Content::Accept => Some(self.author),
            Content::Add { user }
            | Content::Loss { owner: Some(NewOwner { user, is_admitted: true }), .. } => Some(user),
            _ => None,
        }
    }

    /// Whose offer this entry ends, if they have one.
    pub(crate) fn ends_offer(&self) -> Option<PublicKey> {
        match self.content {
            Content::Decline => Some(self.author),
            Content::Ban { user } => Some(user),
            _ => self.admits(),
        }
    }

    /// That of a join.
    pub fn admission(&self) -> Option<Admission> {
        let Content::Join { invite, proof, .. } = self.content else { return None };
        Some(Admission { invite, proof, pass: self.annex.pass })
    }

    /// What it shows of its author's keys.
    pub fn keys(&self) -> Keys {
        self.annex.signer.keys(self.author)
    }

    /// Whose reads end with it: those of a user whom it shuts out, or whose key it replaces.
    pub fn ends_reads(&self) -> Option<PublicKey> {
        match &self.content {
            Content::Certify { user, certificate }
            | Content::CertifyAtHome { user, certificate } => {
                (certificate.number > 0).then_some(*user)
            }
            _ => self.shuts_out(),
        }
    }

    /// Whose home it changes, beside an author's own.
    pub fn rehomes(&self) -> Option<PublicKey> {
        if let Content::Rehome { user, .. } = self.content { Some(user) } else { None }
    }

    /// Whom it removes, or in whose name it closes a circle.
    pub fn shuts_out(&self) -> Option<PublicKey> {
        match self.content {
            Content::Close(closing) => Some(closing.user),
            _ => self.removes(),
        }
    }

    fn later_parts(&self) -> impl Iterator<Item = &Extension> {
        self.content.later_kind().into_iter().chain(self.annex.extensions.iter())
    }

    /// Whether any part of it is of a later release. Only that can fold it.
    pub fn is_later(&self) -> bool {
        self.later_parts().next().is_some()
    }

    pub(crate) fn is_critical(&self) -> bool {
        self.later_parts().any(Extension::is_critical)
    }

    /// The lowest index that it can have. From format 3 on, one that
    /// [tightens history](Content::tightens_history) ends its salt with the size of the stream as
    /// its author found it.
    pub fn earliest(&self) -> u64 {
        let is_placed = self.version >= crate::FORMAT_3 && self.content.tightens_history();
        self.salt.last_chunk().filter(|_| is_placed).map_or(0, |end| u64::from_le_bytes(*end))
    }

    /// Sets [`Self::earliest`], if it has one. It must then be signed.
    pub fn not_before(mut self, index: u64) -> Self {
        if self.version >= crate::FORMAT_3 && self.content.tightens_history() {
            *self.salt.last_chunk_mut().expect("a salt is longer") = index.to_le_bytes();
        }
        self
    }

    /// The [epoch](crate::Chain::epoch) that it is signed for. No other takes it, so it cannot land ahead
    /// of an earlier entry that a loss has taken without its author knowing.
    pub fn epoch(&self) -> Option<u32> {
        self.annex.turn.filter(|_| !self.content.takes_turn() && self.first_tenure().is_none())
    }

    /// The only tenure that takes this creation, but for a later one that begins with a loss. A circle's
    /// id covers it, so it shows that no earlier tenure has had the circle, whatever any date says.
    pub fn first_tenure(&self) -> Option<u32> {
        let is_creation = matches!(self.content, Content::Create { .. });
        self.annex.turn.filter(|_| is_creation && self.version >= crate::FORMAT_4)
    }

    /// Nobody but `author` can guess these, although the entry's own salt stays public.
    pub(crate) fn new_covers(&self, author: &SecretKey) -> Vec<Option<Cover>> {
        let salt = |index: u8| {
            let secret = hash(Tag::TextSalt, &(author.seed(), self.salt, index));
            std::array::from_fn(|at| secret.0[at])
        };
        if self.version < FORMAT_3 { Vec::new() } else { self.content.covers(salt) }
    }

    /// Whether its names or its topic have been taken out.
    pub fn is_stripped(&self) -> bool {
        self.annex.covers.iter().flatten().any(|cover| cover.is_stripped())
    }

    /// The entry without its names or its topic, if it holds any that can go. Its hashes are the same.
    pub fn stripped(&self) -> Option<Self> {
        self.annex.covers.iter().flatten().find(|cover| !cover.is_stripped())?;
        let mut entry = self.clone();
        for (text, cover) in texts!(&mut entry.content).zip(&mut entry.annex.covers) {
            cover.iter_mut().for_each(|cover| cover.strip(text));
        }
        Some(entry)
    }
}

/// An entry with the stream that it is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addressed {
    /// The stream.
    pub stream: StreamId,
    /// The entry.
    pub entry: Entry,
}

impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { version, author, salt, deadline, content, annex, signature } = self;
        if serializer.is_human_readable() {
            Self::serialize(self, serializer)
        } else if *version < FORMAT_3 {
            (version, author, salt, deadline, content, signature).serialize(serializer)
        } else {
            (version, author, salt, deadline, content, annex, signature).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Entry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Self::deserialize(deserializer),
            false => deserializer.deserialize_tuple(7, Fields),
        }
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Entry;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an entry")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Entry, A::Error> {
        fn next<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(from: &mut A) -> Result<T, A::Error> {
            from.next_element()?.ok_or_else(|| Error::custom("an entry is cut short"))
        }
        let version = next(&mut fields)?;
        Ok(Entry {
            version,
            author: next(&mut fields)?,
            salt: next(&mut fields)?,
            deadline: next(&mut fields)?,
            content: next(&mut fields)?,
            annex: if version < FORMAT_3 { Annex::default() } else { next(&mut fields)? },
            signature: next(&mut fields)?,
        })
    }
}
