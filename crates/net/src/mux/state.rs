//! Either end of a connection: bytes in, bytes out. No I/O and no clock.

use std::collections::VecDeque;
use std::task::{Poll, Waker, ready};

use bytes::{Buf, Bytes};

use super::frame::{HEAD_BYTES, Head, Kind, NUMBER_MAX};
use super::{AHEAD_BYTES_MAX, CALLS_MAX, Reset};

/// With its head, a frame fills one TLS record. Calls take turns at this size.
const DATA_BYTES_MAX: usize = (16 << 10) - HEAD_BYTES;
const OVERLOADED: Reset = Reset(503);

/// The peer has broken the framing's rules.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Violation;

#[derive(Default)]
pub(super) struct Call {
    number: u32,
    unsent: VecDeque<Bytes>,
    unsent_bytes: usize,
    /// Nothing follows what is unsent.
    is_whole: bool,
    /// It is in [`State::turns`].
    has_turn: bool,
    credit: usize,
    /// A copy, so that a few bytes never pin a larger buffer.
    unread: Vec<u8>,
    /// Bytes that were read, and that the peer has had no credit for.
    owed: usize,
    has_all: bool,
    pub reset: Option<Reset>,
    pub waker: Option<Waker>,
}

impl Call {
    /// How far its writer is ahead of what can be sent soon.
    pub fn excess_bytes(&self) -> usize {
        self.unsent_bytes.saturating_sub(self.credit.min(AHEAD_BYTES_MAX))
    }

    fn wake(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    fn queue(&mut self, turns: &mut VecDeque<u32>) {
        if !std::mem::replace(&mut self.has_turn, true) {
            turns.push_back(self.number);
        }
    }
}

#[derive(Default)]
pub(super) struct State {
    is_server: bool,
    window_bytes: usize,
    /// In the order of their numbers, which rise.
    calls: Vec<Call>,
    last_number: u32,
    /// The calls that may have something to send.
    turns: VecDeque<u32>,
    /// Whole frames with no data, which go first.
    pub control: Vec<u8>,
    /// As much as has come of the next head.
    head: ([u8; HEAD_BYTES], usize),
    /// The frame whose data is coming. Its number is what is missing.
    arriving: Option<Head>,
    pub has_pong: bool,
    pub is_closed: bool,
}

impl State {
    pub fn new(is_server: bool, window_bytes: usize) -> Self {
        Self { is_server, window_bytes, calls: Vec::with_capacity(1), ..Self::default() }
    }

    fn index(&self, number: u32) -> Option<usize> {
        self.calls.binary_search_by_key(&number, |call| call.number).ok()
    }

    pub fn call(&mut self, number: u32) -> Option<&mut Call> {
        self.index(number).map(|index| &mut self.calls[index])
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    pub fn has_output(&self) -> bool {
        !self.turns.is_empty() || !self.control.is_empty()
    }

    pub fn tell(&mut self, kind: Kind, call: u32, number: usize) {
        self.control.extend(Head { kind, call, number }.to_bytes());
    }

    fn add(&mut self, number: u32) {
        self.last_number = number;
        self.calls.push(Call { number, credit: self.window_bytes, ..Call::default() });
    }

    /// Begins a call, unless the connection can take no more.
    pub fn open(&mut self, request: Bytes) -> Option<u32> {
        let number = self.last_number.checked_add(1).filter(|_| !self.is_closed)?;
        self.add(number);
        self.write(number, request, true);
        Some(number)
    }

    /// Returns the call's [excess](Call::excess_bytes).
    pub fn write(&mut self, number: u32, bytes: Bytes, is_last: bool) -> usize {
        let Some(call) = self.index(number).map(|index| &mut self.calls[index]) else { return 0 };
        (call.unsent_bytes, call.is_whole) = (call.unsent_bytes + bytes.len(), is_last);
        if is_last || !bytes.is_empty() {
            call.unsent.push_back(bytes);
            call.queue(&mut self.turns);
        }
        call.excess_bytes()
    }

    /// All that has come of a call and is unread, or `None` at its end.
    pub fn read(&mut self, number: u32, waker: &Waker) -> Poll<Option<Result<Bytes, Reset>>> {
        let half = self.window_bytes / 2;
        let Some(call) = self.call(number) else { return Poll::Ready(Some(Err(Reset(0)))) };
        let bytes = std::mem::take(&mut call.unread);
        if bytes.is_empty() {
            call.waker = Some(waker.clone());
            return match (call.has_all, call.reset) {
                (true, _) => Poll::Ready(None),
                (_, Some(reset)) => Poll::Ready(Some(Err(reset))),
                _ => Poll::Pending,
            };
        }
        call.owed += bytes.len();
        if call.owed >= half && !call.has_all {
            let credit = call.owed.min(NUMBER_MAX);
            call.owed -= credit;
            self.tell(Kind::Credit, number, credit);
        }
        Poll::Ready(Some(Ok(bytes.into())))
    }

    /// This end is done with a call. A whole response is still sent.
    pub fn leave(&mut self, number: u32, Reset(status): Reset) {
        let Some(index) = self.index(number) else { return };
        if self.is_server && self.calls[index].is_whole {
            return;
        }
        let call = self.calls.remove(index);
        if self.is_server || !call.has_all && call.reset.is_none() {
            self.tell(Kind::Reset, number, status.into());
        }
    }

    /// What has come can still be read.
    pub fn close(&mut self) {
        self.is_closed = true;
        for call in &mut self.calls {
            call.reset.get_or_insert(Reset(0));
            call.wake();
        }
    }

    /// Takes bytes from the peer, and names each call that they begin.
    pub fn receive(&mut self, mut bytes: &[u8], begun: &mut Vec<u32>) -> Result<(), Violation> {
        while !bytes.is_empty() {
            if self.arriving.is_none() {
                let (head, filled) = &mut self.head;
                let count = bytes.len().min(HEAD_BYTES - *filled);
                bytes.copy_to_slice(&mut head[*filled..][..count]);
                *filled = (*filled + count) % HEAD_BYTES;
                if *filled == 0 {
                    let head = Head::from_bytes(*head).ok_or(Violation)?;
                    self.take_head(head, begun);
                }
            }
            if let Some(head) = self.arriving.take() {
                let data;
                (data, bytes) = bytes.split_at(head.number.min(bytes.len()));
                let number = head.number - data.len();
                self.arriving = (number > 0).then_some(Head { number, ..head });
                self.take_data(head.call, data, number == 0 && head.kind == Kind::Last)?;
            }
        }
        Ok(())
    }

    /// Frames of calls that are over are ignored, since they may have crossed a reset.
    fn take_head(&mut self, head: Head, begun: &mut Vec<u32>) {
        match (head.kind, self.index(head.call)) {
            (Kind::Data | Kind::Last, _) => {
                self.arriving = Some(head);
                if self.is_server && head.call > self.last_number {
                    self.add(head.call);
                    match self.calls.len() > CALLS_MAX {
                        true => self.leave(head.call, OVERLOADED),
                        false => begun.push(head.call),
                    }
                }
            }
            // Its place is free at once, as the caller takes it to be.
            (Kind::Reset, Some(index)) if self.is_server => self.calls.remove(index).wake(),
            (Kind::Reset, Some(index)) => {
                let call = &mut self.calls[index];
                (call.reset, call.unsent) = (Some(Reset(head.number as u16)), VecDeque::new());
                call.wake();
            }
            (Kind::Credit, Some(index)) => {
                let call = &mut self.calls[index];
                call.credit = call.credit.saturating_add(head.number);
                call.queue(&mut self.turns);
                call.wake();
            }
            (Kind::Ping, _) => self.tell(Kind::Pong, 0, 0),
            (Kind::Pong, _) => self.has_pong = true,
            (_, None) => {}
        }
        if self.turns.len() > 2 * CALLS_MAX {
            self.turns =
                self.turns.iter().copied().filter(|it| self.index(*it).is_some()).collect();
        }
    }

    fn take_data(&mut self, number: u32, data: &[u8], is_last: bool) -> Result<(), Violation> {
        let window_bytes = self.window_bytes;
        let Some(call) = self.call(number) else { return Ok(()) };
        if call.has_all || call.owed + call.unread.len() + data.len() > window_bytes {
            return Err(Violation);
        }
        call.unread.extend_from_slice(data);
        call.has_all = is_last;
        call.wake();
        Ok(())
    }

    /// Hands frames to `send` while there are any. It takes all of one, or nothing.
    pub fn transmit<E>(
        &mut self,
        mut send: impl FnMut(&[u8], &[u8]) -> Poll<Result<(), E>>,
    ) -> Poll<Result<(), E>> {
        if !self.control.is_empty() {
            ready!(send(&self.control, &[]))?;
            self.control = Vec::new();
        }
        while let Some(&number) = self.turns.front() {
            let Some(index) = self.index(number) else {
                self.turns.pop_front();
                continue;
            };
            let call = &mut self.calls[index];
            let is_last_chunk = call.is_whole && call.unsent.len() == 1;
            let credit = call.credit;
            let Some(chunk) = call.unsent.front_mut().filter(|it| credit > 0 || it.is_empty())
            else {
                (call.has_turn, _) = (false, self.turns.pop_front());
                continue;
            };
            let count = chunk.len().min(credit).min(DATA_BYTES_MAX);
            let kind = if is_last_chunk && count == chunk.len() { Kind::Last } else { Kind::Data };
            ready!(send(&Head { kind, call: number, number: count }.to_bytes(), &chunk[..count]))?;
            chunk.advance(count);
            call.unsent.pop_front_if(|chunk| chunk.is_empty());
            if self.is_server && call.excess_bytes() > 0 {
                call.wake();
            }
            (call.credit, call.unsent_bytes) = (credit - count, call.unsent_bytes - count);
            self.turns.rotate_left(1);
            if self.is_server && kind == Kind::Last {
                self.calls.remove(index);
            }
        }
        Poll::Ready(Ok(()))
    }
}
