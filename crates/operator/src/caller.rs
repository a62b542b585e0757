//! The operator's link to one node. It is dialled on first use, and again after a failure.

use std::io;
use std::sync::Arc;

use pawl_core::{Key, NodeId, ShardId};
use pawl_trust::OperatorFolder;
use pawl_wire::{Channel, Error, Frame, Hello, LOST_KEYS_PER_PAGE, Lane, Orders, Status};

use crate::survey::Contact;

pub(crate) struct Caller {
    folder: Arc<OperatorFolder>,
    hello: Arc<Hello>,
    node: NodeId,
    channel: Option<Channel>,
}

impl Caller {
    /// Indexed by node.
    pub fn for_each_node(folder: &Arc<OperatorFolder>) -> Vec<Caller> {
        let hello = Arc::new(Hello {
            manifest: folder.manifest.fingerprint(),
            incarnation: rand::random(),
            lane: Lane::Keeper,
            access: folder.access.signed().clone(),
        });
        let caller = |node| Caller {
            folder: Arc::clone(folder),
            hello: Arc::clone(&hello),
            node,
            channel: None,
        };
        folder.manifest.node_ids().map(caller).collect()
    }

    /// A node handles frames in order, so the status shows what the orders did.
    pub fn survey(&mut self, orders: Option<Orders>) -> Contact {
        match self.exchange(orders) {
            Ok(status) => Contact::Answered(status),
            Err(Error::Io(error)) if error.kind() == io::ErrorKind::WouldBlock => {
                Contact::Failed("it does not answer".to_owned())
            }
            Err(error) => Contact::Failed(error.to_string()),
        }
    }

    /// In order. `None` if the node's replica of that shard does not serve.
    pub fn lost_keys(&mut self, shard: ShardId) -> Result<Option<Vec<Key>>, Error> {
        let (mut channel, mut keys) = (self.take_channel()?, Vec::new());
        let keys = loop {
            channel.send(&Frame::ListLost { shard, after: keys.last().cloned() })?;
            let Frame::LostKeys(page) = channel.receive()? else { return Err(wrong_frame()) };
            let Some(page) = page else { break None };
            let is_last = page.len() < LOST_KEYS_PER_PAGE;
            keys.extend(page);
            if is_last {
                break Some(keys);
            }
        };
        self.channel = Some(channel);
        Ok(keys)
    }

    fn exchange(&mut self, orders: Option<Orders>) -> Result<Box<Status>, Error> {
        let mut channel = self.take_channel()?;
        if let Some(orders) = orders {
            // A password may have been revoked since this command began, and an order can put a
            // replica into service without a witness to tell it so.
            channel.send(&Frame::Access(Box::new(self.folder.read_access()?.into_signed())))?;
            channel.send(&Frame::Orders(Box::new(self.folder.sign(orders))))?;
        }
        channel.send(&Frame::Survey)?;
        let Frame::Status(status) = channel.receive()? else { return Err(wrong_frame()) };
        self.channel = Some(channel);
        Ok(status)
    }

    /// It is put back only after a whole exchange, so no reply can answer an earlier request.
    fn take_channel(&mut self) -> Result<Channel, Error> {
        if let Some(channel) = self.channel.take() {
            return Ok(channel);
        }
        let address = &self.folder.addresses[usize::from(self.node)].peer;
        Ok(Channel::dial(&self.folder.peer_tls, self.node, address, &self.hello)?.0)
    }
}

fn wrong_frame() -> Error {
    io::Error::other("its reply does not fit the request").into()
}
