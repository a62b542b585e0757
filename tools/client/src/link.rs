//! The connections to the nodes. One task serves them all, and looks only at those that are ready.

use std::collections::{HashSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use parking_lot::Mutex;
use pawl_core::{Ask, Call, CallId, CallReply, Calls, Failure, NodeId, Operation, Outcome};
use pawl_resp::{decode_frame, encode_frame};
use pawl_trust::PasswordHash;
use tokio::io::ReadBuf;

use crate::dial::Stream;

/// A connection that falls this far behind is closed.
const MAX_UNSENT_BYTES: usize = 32 << 20;
/// A listing is the longest reply.
const MAX_REPLY_BYTES: usize = 64 << 20;
const READ_BYTES: usize = 16 << 10;
/// So that one busy connection does not hold up the others.
const READS_PER_TURN: usize = 16;

#[derive(Default)]
pub(crate) struct Links {
    /// Indexed by node.
    all: Vec<Option<Link>>,
    /// Those that have been read, and may have replies that have not been given out.
    undecoded: VecDeque<NodeId>,
    unflushed: Vec<NodeId>,
    /// Those whose password has been revoked.
    revoked: Vec<NodeId>,
    ready: Arc<Ready>,
}

struct Link {
    stream: Stream,
    password: Option<PasswordHash>,
    /// Those that have no outcome yet.
    writes: HashSet<CallId>,
    /// Once its password has been revoked: the writes that are to be refused without being sent.
    unsent_writes: Option<Vec<CallId>>,
    waker: Waker,
    input: Vec<u8>,
    /// How much of that has been given out.
    decoded_bytes: usize,
    output: Vec<u8>,
}

/// The nodes whose sockets have had an event, and the task to wake for it.
#[derive(Default)]
struct Ready(Mutex<(Vec<NodeId>, Option<Waker>)>);

struct LinkWaker(NodeId, Arc<Ready>);

impl Links {
    pub fn open(&mut self, node: NodeId, stream: Stream, password: Option<PasswordHash>) {
        let index = usize::from(node);
        self.all.resize_with(self.all.len().max(index + 1), || None);
        let waker = Waker::from(Arc::new(LinkWaker(node, Arc::clone(&self.ready))));
        waker.wake_by_ref();
        self.all[index] = Some(Link {
            stream,
            password,
            writes: HashSet::new(),
            unsent_writes: None,
            waker,
            input: Vec::new(),
            decoded_bytes: 0,
            output: Vec::new(),
        });
    }

    pub fn close(&mut self, node: NodeId) {
        self.all[usize::from(node)] = None;
        self.revoked.retain(|&it| it != node);
    }

    pub fn is_open(&self, node: NodeId) -> bool {
        self.all.get(usize::from(node)).is_some_and(Option::is_some)
    }

    pub fn connected(&self) -> impl Iterator<Item = NodeId> {
        (0..).zip(&self.all).filter_map(|(node, link)| link.is_some().then_some(node))
    }

    pub fn password(&self, node: NodeId) -> Option<PasswordHash> {
        self.all[usize::from(node)].as_ref()?.password
    }

    /// Every connection that was made with this password is as good as lost, but a node says so only when it is next
    /// called. A request that found that out node by node would run out of time.
    pub fn on_revoked(&mut self, password: Option<PasswordHash>) {
        for (node, link) in (0..).zip(&mut self.all) {
            if let Some(link @ Link { unsent_writes: None, .. }) = link
                && link.password == password
            {
                link.unsent_writes = Some(Vec::new());
                self.revoked.push(node);
            }
        }
    }

    /// One of those that may now be closed.
    pub fn next_drained(&self) -> Option<NodeId> {
        self.revoked.iter().copied().find(|&node| !self.has_writes(node))
    }

    /// Whether to close this connection would leave a write in doubt.
    fn has_writes(&self, node: NodeId) -> bool {
        self.all[usize::from(node)].as_ref().is_some_and(|link| !link.writes.is_empty())
    }

    /// Reads what has come, and adds the connections that have failed to `failed`. [`Links::next_reply`]
    /// must then be called until it gives `None`.
    pub fn receive(&mut self, context: &Context, failed: &mut Vec<(NodeId, io::Error)>) {
        let ready = {
            let (nodes, task) = &mut *self.ready.0.lock();
            task.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
            std::mem::take(nodes)
        };
        for node in ready {
            let Some(link) = &mut self.all[usize::from(node)] else { continue };
            failed.extend(link.receive().err().map(|error| (node, error)));
            self.undecoded.push_back(node);
            // The event may have been that there is room to write again.
            self.unflushed.push(node);
        }
    }

    /// A reply takes several times the room of its bytes, so each is decoded only when its turn comes.
    #[inline]
    pub fn next_reply(
        &mut self,
        failed: &mut Vec<(NodeId, io::Error)>,
    ) -> Option<(NodeId, CallId, CallReply)> {
        loop {
            let node = *self.undecoded.front()?;
            match self.all[usize::from(node)].as_mut().map(Link::next_reply) {
                Some(Ok(Some((id, reply)))) => return Some((node, id, reply)),
                Some(Err(error)) => failed.push((node, error)),
                Some(Ok(None)) | None => {}
            }
            self.undecoded.pop_front();
        }
    }

    pub fn flush(&mut self, failed: &mut Vec<(NodeId, io::Error)>) {
        for node in self.unflushed.drain(..) {
            let link = self.all[usize::from(node)].as_mut();
            failed.extend(link.and_then(|link| link.flush().err()).map(|error| (node, error)));
        }
    }
}

impl Calls for Links {
    fn send(&mut self, to: NodeId, call: Call) {
        let link = self.all[usize::from(to)].as_mut().expect("calls go only to connected nodes");
        if link.output.is_empty() || link.output.len() > MAX_UNSENT_BYTES {
            self.unflushed.push(to);
        }
        if matches!(&call.ask, Ask::Run(Operation::Write(write)) if !write.only_seeks_epoch()) {
            link.writes.insert(call.id);
            if let Some(unsent) = &mut link.unsent_writes {
                unsent.push(call.id);
                return link.waker.wake_by_ref();
            }
        }
        encode_frame(&mut link.output, &call);
    }
}

impl Link {
    fn receive(&mut self) -> io::Result<()> {
        let mut space = [const { std::mem::MaybeUninit::uninit() }; READ_BYTES];
        for _ in 0..READS_PER_TURN {
            let (context, mut buffer) =
                (&mut Context::from_waker(&self.waker), ReadBuf::uninit(&mut space));
            match self.stream.as_mut().poll_read(context, &mut buffer)? {
                Poll::Pending => return Ok(()),
                Poll::Ready(()) if buffer.filled().is_empty() => {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                Poll::Ready(()) => self.input.extend_from_slice(buffer.filled()),
            }
        }
        self.waker.wake_by_ref();
        Ok(())
    }

    #[inline]
    fn next_reply(&mut self) -> io::Result<Option<(CallId, CallReply)>> {
        if let Some(id) = self.unsent_writes.as_mut().and_then(Vec::pop) {
            self.writes.remove(&id);
            return Ok(Some((id, CallReply::Ran(Outcome::Failed(Failure::Withdrawn)))));
        }
        let rest = &self.input[self.decoded_bytes..];
        let Some(((id, reply), length)) = decode_frame(rest, MAX_REPLY_BYTES)? else {
            self.input.drain(..std::mem::take(&mut self.decoded_bytes));
            return Ok(None);
        };
        self.decoded_bytes += length;
        if matches!(reply, CallReply::Ran(_) | CallReply::Unsupported) {
            self.writes.remove(&id);
        }
        Ok(Some((id, reply)))
    }

    fn flush(&mut self) -> io::Result<()> {
        let (context, mut sent) = (&mut Context::from_waker(&self.waker), 0);
        while sent < self.output.len()
            && let Poll::Ready(length) =
                self.stream.as_mut().poll_write(context, &self.output[sent..])?
        {
            if length == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            sent += length;
        }
        self.output.drain(..sent);
        if self.output.len() > MAX_UNSENT_BYTES {
            return Err(io::Error::other("the node has stopped reading"));
        }
        // Whatever TLS cannot send now goes out at the socket's next event.
        let _ = self.stream.as_mut().poll_flush(context)?;
        Ok(())
    }
}

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        let (nodes, task) = &mut *self.1.0.lock();
        nodes.push(self.0);
        task.iter().for_each(Waker::wake_by_ref);
    }
}

#[cfg(test)]
mod tests {
    use pawl_core::{Key, Outcome};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    fn call(id: CallId) -> Call {
        let ask = Ask::Run(Operation::Read { key: Key::new(b"key") });
        Call { id, shard: 0, edition: 0, ask }
    }

    #[tokio::test]
    async fn a_connection_has_a_write_until_its_outcome_comes() {
        let (mut links, (near, mut node)) = (Links::default(), tokio::io::duplex(999));
        links.open(0, Box::pin(near), None);
        links.send(0, call(1));
        assert!(!links.has_writes(0));
        let ask = Ask::Run(Operation::write(b"key", 1, None));
        links.send(0, Call { ask, ..call(2) });

        let outcome = CallReply::Ran(Outcome::Written { existed: false });
        for (id, reply) in [(2, CallReply::Pong), (1, outcome.clone()), (2, outcome)] {
            assert!(links.has_writes(0));
            let mut frame = Vec::new();
            encode_frame(&mut frame, &(id as CallId, reply));
            node.write_all(&frame).await.unwrap();
            links.receive(&Context::from_waker(Waker::noop()), &mut Vec::new());
            while links.next_reply(&mut Vec::new()).is_some() {}
        }
        assert!(!links.has_writes(0));
    }

    /// Its reply would be taken for that of whatever the client sent there next under the same id.
    #[tokio::test]
    async fn a_call_for_a_connection_that_failed_is_not_sent_on_the_next() {
        let (mut links, mut failed) = (Links::default(), Vec::new());
        let ((first, _unread), (second, mut node)) =
            (tokio::io::duplex(999), tokio::io::duplex(999));
        links.open(0, Box::pin(first), None);
        links.send(0, call(1));
        links.close(0);
        links.open(0, Box::pin(second), None);
        links.send(0, call(2));
        links.flush(&mut failed);
        links.close(0);

        let (mut received, mut expected) = (Vec::new(), Vec::new());
        node.read_to_end(&mut received).await.unwrap();
        encode_frame(&mut expected, &call(2));
        assert_eq!(received, expected);
    }
}
