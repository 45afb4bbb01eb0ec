//! `[[pagers]]`: closed-loop readers of history.

use std::sync::Arc;

use guildhall_client::{Error, Reading};
use guildhall_protocol::Window;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::World;
use super::crowd::{Crowd, Wanted};
use super::member::{Member, Style};
use crate::plan::*;
use crate::record::{Expect, Pager, ReadKind, RunBuilder};
use crate::scenario::{PageStart, Pagers, Who};

/// A machine that draws none of its own users in this many tries pages as the stream's owner.
const DRAWS_MAX: usize = 20_000;

/// A member who may read the whole of one of the block's streams. Longer streams get more pagers.
fn choose(
    crowd: &mut Crowd,
    wanted: Wanted,
    random: &mut Sequence,
    spec: &Pagers,
) -> Option<Author> {
    let (plan, group) = (wanted.plan, wanted.plan.group(wanted.group));
    let streams = group.streams(spec.streams);
    let length = |stream: &StreamNumber| plan.stream(*stream).history_commits + 1;
    let reads_all = |user, stream: StreamNumber| {
        let is_in = stream == group.groupwide
            || group.channels.contains(&stream)
            || crowd.circles_of(user).contains(&stream);
        plan.stream(stream).members[0] == user || is_in && plan.stream(stream).full_history
    };
    let full = Vec::from_iter(streams.iter().copied().filter(|one| plan.stream(*one).full_history));
    let (user, stream) = if spec.who == Who::Any {
        let stream =
            *if full.is_empty() { &streams } else { &full }.choose_weighted(random, length).ok()?;
        let members = plan.authors(stream);
        let mut drawn = std::iter::from_fn(|| members.choose(random).copied()).take(DRAWS_MAX);
        let user = drawn.find(|user| wanted.share.has_user(plan, *user)).unwrap_or(members[0]);
        (
            if reads_all(user, stream) && !crowd.gone.contains(&user) { user } else { members[0] },
            stream,
        )
    } else {
        crowd.pick(wanted, random, |user, random| {
            let own = Vec::from_iter(streams.iter().copied().filter(|one| reads_all(user, *one)));
            own.choose_weighted(random, length).ok().copied()
        })?
    };
    crowd.paging.push(user);
    Some(Author { stream, user })
}

/// Keeps one pager at work until its block ends, replacing it if it is removed.
pub async fn page(world: Arc<World>, arrival: Arrival) {
    let (spec, group) = (&world.plan.scenario.pagers[arrival.block as usize], arrival.group);
    let random = &mut arrival.sequence(world.plan.seed, "pager");
    let until = micros(spec.to_s).min(world.plan.duration());
    while world.clock.now() < until {
        let pick = |crowd: &mut Crowd, wanted: Wanted| choose(crowd, wanted, random, spec);
        let Some(Author { stream, user }) = world.find(("pagers", group, &spec.who), pick).await
        else {
            return;
        };
        let began = world.clock.now();
        let pager =
            Pager { user, group, began, ended: began, longest_wait: (began, began), slots: 0 };
        let member = Member::up_to_date(&world, (user, group), Style::Pager);
        let mut reader = Reader { member, spec, stream, pager };
        let was_removed = !reader.read_until(random, until).await;
        if began < until && (!was_removed || reader.pager.slots > 0) {
            world
                .recorder
                .part()
                .pagers
                .push(Pager { ended: world.clock.now(), ..reader.pager.clone() });
        }
        let paging = &mut world.crowds.of(group).paging;
        paging.extract_if(.., |other| *other == user).next();
    }
}

struct Reader<'a> {
    member: Member,
    spec: &'a Pagers,
    stream: StreamNumber,
    pager: Pager,
}

impl Reader<'_> {
    /// False if the reader loses access first.
    async fn read_until(&mut self, random: &mut Sequence, until: Micros) -> bool {
        let (world, count) = (self.member.world.clone(), self.spec.page_commits);
        let mut next = None;
        while world.clock.now() < until {
            let window = next.unwrap_or_else(|| match self.spec.start {
                PageStart::Head => Window::newest(count),
                PageStart::Floor => Window::From { start: 0, count },
                PageStart::Random => Window::Before {
                    end: random.random_range(1..=world.saved_length(self.stream)),
                    count,
                },
            });
            let began = world.clock.now();
            let reading = world.patiently(began, self.fetch(window)).await;
            let (ended, (from, to)) = (world.clock.now(), self.pager.longest_wait);
            if ended - began > to - from {
                self.pager.longest_wait = (began, ended);
            }
            match reading {
                Some(Some(reading)) => next = self.take(window, &reading, began),
                Some(None) => return false,
                None => break,
            }
            world.clock.sleep_until((ended + micros(self.spec.think_ms / 1e3)).min(until)).await;
        }
        true
    }

    async fn fetch(&self, window: Window) -> Option<Reading> {
        let world = &self.member.world;
        loop {
            match self.member.group.read(world.stream_id(self.stream), window).await {
                Ok(reading) => return Some(reading),
                Err(Error::Refused(_) | Error::NotMember) => return None,
                Err(error) => self.member.complain(&error),
            }
            world.pause().await;
        }
    }

    /// Records a page, and returns the window after it unless it was the last.
    fn take(&mut self, window: Window, reading: &Reading, began: Micros) -> Option<Window> {
        let (world, readable) = (&self.member.world, reading.stream.readable());
        let index = |position| reading.stream.numbering().index(position);
        let expect = match window {
            Window::From { start, .. } | Window::MessagesFrom { start, .. } => {
                Expect::StartsAt(index(start).0)
            }
            Window::Before { end, .. } | Window::MessagesBefore { end, .. } => {
                Expect::EndsBefore(index(end.min(readable.end)).0)
            }
        };
        let mut run = RunBuilder::new(self.member.user, self.stream, ReadKind::Page, expect, began);
        run.note_tenure(reading.stream.tip().tenure());
        world.push_commits(&mut run, self.stream, &reading.page);
        world.recorder.part().answers.runs.extend(run.finish(world.clock.now()));
        self.pager.slots += reading.page.len() as u64;
        let (end, start) = (reading.page.first()?.position(), reading.page.last()?.position() + 1);
        let count = window.count();
        match window.is_forwards() {
            true => (start < readable.end).then_some(Window::From { start, count }),
            false => (end > readable.start).then_some(Window::Before { end, count }),
        }
    }
}
