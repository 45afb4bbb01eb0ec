//! The group that the cases are about. Olga owns it, and Ada is the reader.

use guildhall_protocol::*;

use crate::authority::*;

/// Ada's floor in the group-wide stream.
pub const FLOOR: u64 = 4;
/// The size of the group-wide stream in [`early`].
pub const EARLY: u64 = 15;

pub fn message(text: &str) -> Content {
    Content::Message { content_type: "text/plain".into(), body: text.to_owned().into() }
}

pub fn set_key(name: &str, value: &str) -> Content {
    Content::Set(Setting::Key { name: name.into(), value: Some(value.to_owned().into()) })
}

pub fn purge(range: Positions) -> Content {
    Content::Purge { ranges: vec![range] }
}

pub fn profile(name: &str) -> Profile {
    Profile { name: name.into(), home: Some(id("home")) }
}

pub fn hint() -> Hint {
    let addresses = vec!["one.example:7400".into(), "[2001:db8::1]:7401".into()];
    Hint { server: id("server 0"), addresses }
}

impl Authority {
    pub fn circle(&self) -> StreamId {
        *self.streams.keys().find(|&&stream| stream != self.main()).unwrap()
    }

    pub fn wide(&self) -> &Stream {
        &self.streams[&self.main()]
    }

    /// Writes to the group-wide stream.
    pub fn post(&mut self, author: &str, content: Content) -> Header {
        self.write(author, self.main(), content)
    }

    pub fn joining(&self, user: &str) -> Content {
        Content::join(self.group(), self.main(), &key("invite"), id(user), profile(user))
    }

    pub fn join(&mut self, user: &str) -> Header {
        self.post(user, self.joining(user))
    }

    pub fn retraction(&self, position: u64) -> Content {
        let salt_hash = self.wide().slots[position as usize].entry().unwrap().salt_hash();
        Content::Retract { position, salt_hash }
    }

    pub fn create_circle(&mut self, author: &str, history: Policy) -> StreamId {
        let create =
            Content::Create { name: "Scouts".into(), history, profile: Profile::default() };
        let entry = self.entry(&key(author), StreamId::ZERO, create);
        self.commit(entry.circle(self.group()), entry).unwrap().stream
    }
}

/// A group with its creation and an invite.
pub fn founded(history: Policy) -> Authority {
    founded_in(FORMAT_VERSION, history)
}

pub fn founded_in(format: u8, history: Policy) -> Authority {
    founded_with(Authority { format, ..Authority::found("olga") }, history)
}

pub fn founded_with(mut group: Authority, history: Policy) -> Authority {
    group.post("olga", Content::Create { name: "Hall".into(), history, profile: profile("olga") });
    let terms = InviteTerms { expires: group.time + 100_000, uses: Some(50) };
    group.post("olga", Content::Invite { key: id("invite"), terms });
    group
}

/// Tenure 0. The circle has full history, and its slot 1 is expired by 6.
pub fn early() -> Authority {
    let mut group = founded(Policy::SinceJoin);
    group.post("olga", message("before anyone came")); // 2
    group.join("ben"); // 3
    group.join("ada"); // 4
    group.post("olga", set_key("banner", "blue")); // 5
    group.post("olga", set_key("icon", "lantern")); // 6
    group.post("ben", message("retracted by 11")); // 7
    group.post("ada", message("hello")); // 8
    group.post("ben", message("purged by 13")); // 9
    group.post("olga", Content::Ban { user: id("mallory") }); // 10
    group.post("ben", group.retraction(7)); // 11
    group.join("cy"); // 12
    group.post("olga", purge(9..10)); // 13
    group.post("olga", message("newest")); // 14

    let circle = group.create_circle("ben", Policy::Full);
    group.write("ben", circle, message("expired by 6"));
    group.write("ben", circle, Content::Set(Setting::RetentionS(Some(30))));
    group.write("ben", circle, Content::Offer { user: id("ada") });
    group.write("ada", circle, Content::Accept);
    group.write("ada", circle, message("in the circle"));
    group.write("tenure 0", circle, Content::Expire { before: 2, retention_s: 30 });
    group
}

/// [`early`], and what a tail then delivers.
pub fn busy() -> Authority {
    let mut group = early();
    group.join("dee"); // 15
    group.post("olga", Content::Set(Setting::Topic("Ünï ☃".into()))); // 16
    group.post("dee", message("first")); // 17
    group.post("dee", message("retracted by 20")); // 18
    group.post("cy", Content::Leave); // 19
    group.post("dee", group.retraction(18)); // 20
    group.post("ben", message("last")); // 21
    group
}

/// [`early`], sealed at 15, with the record not yet known.
pub fn sealed() -> Authority {
    let mut group = early();
    group.seal_all();
    group
}

/// [`sealed`], continued in tenure 1.
pub fn handed_off() -> Authority {
    let mut group = sealed();
    group.release("olga");
    group.join("dee"); // 16
    group.post("dee", message("at the new server")); // 17
    group
}

/// [`handed_off`], then owned by Ben and handed off again: a chain of four records.
pub fn twice_handed_off() -> Authority {
    let mut group = handed_off();
    let change = key("olga").sign(group.chain.owner_change(id("ben")));
    group.post("olga", Content::PassOwnership { user: id("ben"), record: Some(change.clone()) });
    group.chain = group.chain.appended(&[Record::owner(change, &tenure_key(1))]).unwrap();
    group.seal_all();
    group.release("ben");
    group
}
