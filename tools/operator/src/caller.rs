//! The operator's or the observer's link to one node. It is dialled on first use, and again after a failure.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pawl_core::{
    Claim, CrashVector, Dates, Finding, Incarnation, Inquiry, Key, Lineage, NodeId, ShardId,
};
use pawl_plan::OperatorFolder;
use pawl_trust::{KeyReport, Manifest, Roster, Signed, SignedAccess};
use pawl_wire::{
    Channel, Dismissal, Error, Frame, Hello, LOST_KEYS_PER_PAGE, Lane, Orders, Outlook, Status,
    introduction,
};

use crate::survey::Contact;
use crate::turn::{Vote, unix_time};

const OF_ANOTHER_HISTORY: &str = "it runs in another history, so a restore has left behind either it or this folder. \
     Use a copy of the folder that made the last restore. From that, `pawl resume --accept-old-folder` takes the node back. \
     If it does not, stop the node, delete its state folder, and install it afresh";
const PASSED_OVER: &str =
    "another copy of the operator's folder has given it a manifest since this command began";

/// Who is calling, and the newest manifest that they know.
#[derive(Clone)]
pub(crate) struct Credential {
    pub roster: Arc<Roster>,
    /// The observer has none.
    pub folder: Option<Arc<OperatorFolder>>,
    /// Whether the nodes are sent the folder's manifest and list of users. A command that only reports must not
    /// send them: the nodes may have been restored from a backup, and these would undo that.
    pub hands_out: bool,
    /// The serial of the manifest that the command began with. No later one is sent to a node whose own it passes over.
    pub first_serial: u64,
}

/// What a node has said beside its status.
#[derive(Default)]
pub(crate) struct News {
    /// The node took it to be newer than the caller's.
    pub manifest: Option<Signed<Manifest>>,
    pub access: Option<SignedAccess>,
    pub vote: Option<Vote>,
    /// If the link is new.
    pub greeting: Option<Greeting>,
}

/// What a node has said in its hello.
#[derive(Clone)]
pub(crate) struct Greeting {
    pub outlook: Outlook,
    /// Of its list of users.
    pub list: Lineage,
}

/// What a poll may bring a node, once it has been signed.
pub(crate) enum Errand {
    Orders(Orders),
    Dismissal(Dismissal),
}

pub(crate) struct Caller {
    pub credential: Credential,
    /// Made with every survey.
    pub claim: Option<Claim>,
    /// Goes with the claim.
    pub dates: Dates,
    pub news: News,
    /// Set once the node has shown that it runs, which is well before its first answer.
    pub has_spoken: Arc<AtomicBool>,
    node: NodeId,
    channel: Option<Channel>,
    /// The serial of a manifest that the process at the other end of the channel has.
    known_serial: u64,
    /// That process's, until it has first been handed anything.
    greeting: Option<Greeting>,
    /// The history that it named.
    greeted_in: u64,
}

impl Credential {
    /// It hands out nothing.
    pub fn new(roster: Arc<Roster>) -> Credential {
        Credential { roster, folder: None, hands_out: false, first_serial: 0 }
    }

    pub fn operator(folder: OperatorFolder) -> Credential {
        Credential::new(Arc::clone(&folder.roster)).with(folder)
    }

    pub fn with(&self, folder: OperatorFolder) -> Credential {
        Credential { roster: Arc::clone(&folder.roster), folder: Some(Arc::new(folder)), ..*self }
    }

    /// Such a node counts as absent. It is handed nothing, and nothing is taken from it.
    pub fn is_apart_from(&self, Greeting { outlook, list }: &Greeting) -> bool {
        self.roster.manifest.lineage().is_apart_from(&outlook.lineage)
            || self.folder.as_ref().is_some_and(|it| it.access.lineage().is_apart_from(list))
    }
}

impl Caller {
    pub fn new(credential: &Credential, node: NodeId) -> Caller {
        let credential = credential.clone();
        Caller {
            credential,
            claim: None,
            dates: Dates::default(),
            news: News::default(),
            has_spoken: Arc::default(),
            node,
            channel: None,
            known_serial: 0,
            greeting: None,
            greeted_in: 0,
        }
    }

    /// A node handles frames in order, so the status shows what the orders did.
    pub fn survey(&mut self, errand: Option<Errand>) -> Contact {
        match self.exchange(errand) {
            Ok(status) => Contact::Answered(status),
            Err(Error::Io(error)) if error.kind() == io::ErrorKind::WouldBlock => {
                // Its port has taken the connection, as a frozen process's does.
                Contact::Refused("it does not answer".to_owned())
            }
            Err(Error::Io(error)) if is_from_tls(&error, DENIAL) => {
                Contact::OtherKeys("it runs, but does not accept the key in this folder".to_owned())
            }
            Err(Error::Io(error)) if is_from_tls(&error, UNKNOWN_KEY) => self.on_unknown_key(),
            Err(Error::OtherNumber) => {
                self.swap_manifests();
                Contact::Refused("it runs, but its manifest gives it another number".to_owned())
            }
            Err(Error::Io(error)) if is_closure(&error) => Contact::Closed(error.to_string()),
            Err(Error::Io(error)) if error.kind() != io::ErrorKind::InvalidData => {
                Contact::Failed(error.to_string())
            }
            Err(error) => Contact::Refused(error.to_string()),
        }
    }

    /// In order. `None` if the node's replica of that shard does not serve.
    pub fn lost_keys(&mut self, shard: ShardId) -> Result<Option<Vec<Key>>, Error> {
        let (mut channel, mut keys) = (self.take_channel()?, Vec::new());
        let keys = loop {
            channel.send(&Frame::ListLost { shard, after: keys.last().cloned() })?;
            let Frame::LostKeys(page) = self.receive(&mut channel)? else {
                return Err(wrong_frame());
            };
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

    pub fn inquire(
        &mut self,
        shard: ShardId,
        inquiry: Inquiry,
    ) -> Result<(Incarnation, Finding), Error> {
        let mut channel = self.take_channel()?;
        channel.send(&Frame::Inquiry { shard, inquiry: Box::new(inquiry) })?;
        let Frame::Finding(Some(found)) = self.receive(&mut channel)? else {
            return Err(wrong_frame());
        };
        self.channel = Some(channel);
        Ok(*found)
    }

    /// Gives the numbers of the last drains that the node has begun and ended.
    pub fn drain(&mut self, begins: Option<&CrashVector>) -> Result<(u64, u64), Error> {
        let mut channel = self.take_channel()?;
        channel.send(&Frame::Drain { begins: begins.cloned() })?;
        let Frame::Drained { begun, ended } = self.receive(&mut channel)? else {
            return Err(wrong_frame());
        };
        self.channel = Some(channel);
        Ok((begun, ended))
    }

    /// `None` if the node has only just started.
    pub fn keys(&mut self) -> Result<Option<KeyReport>, Error> {
        let mut channel = self.take_channel()?;
        channel.send(&Frame::AskKeys)?;
        let Frame::Keys(report) = self.receive(&mut channel)? else { return Err(wrong_frame()) };
        self.channel = Some(channel);
        Ok(report.map(|it| *it))
    }

    /// A node shows an unknown key if its manifest, or the caller's, has missed a step of a rotation.
    /// Returns what to tell the operator meanwhile.
    fn on_unknown_key(&mut self) -> Contact {
        if self.credential.roster.authority.next_operator.is_some() && self.swap_manifests() {
            return Contact::Refused("it runs, but with a manifest from before the new keys. `pawl resume` gives it this folder's".into());
        }
        Contact::OtherKeys("it runs, but with a key that this folder does not know. After `pawl rotate-keys`, use the newest copy of the folder".into())
    }

    /// For a node to which no link opens. Returns whether its manifest is the older.
    fn swap_manifests(&mut self) -> bool {
        let roster = &self.credential.roster;
        let theirs = introduction::fetch(roster, self.node).ok().flatten();
        let is_older =
            theirs.as_ref().is_some_and(|it| it.claimed_serial() < roster.manifest.serial);
        if !is_older {
            self.news.manifest = theirs;
        } else if self.credential.hands_out {
            introduction::send(roster, self.node).ok();
        }
        is_older
    }

    fn exchange(&mut self, errand: Option<Errand>) -> Result<Box<Status>, Error> {
        let mut channel = self.take_channel()?;
        if let (Some(errand), Some(folder)) = (errand, &self.credential.folder) {
            // A password may have been revoked since this command began, and an order can put a
            // replica into service without a witness to tell it so.
            channel.send(&Frame::Access(Box::new(folder.read_access()?.into_signed())))?;
            match errand {
                Errand::Orders(orders) => {
                    for part in orders.into_parts() {
                        channel.send(&Frame::Orders(Box::new(folder.sign(part))))?;
                    }
                }
                Errand::Dismissal(it) => {
                    channel.send(&Frame::Dismissal(Box::new(folder.sign(it))))?
                }
            }
        }
        if let (Some(claim), Some(folder)) = (self.claim, &self.credential.folder) {
            channel.send(&Frame::Claim {
                claim,
                dates: self.dates,
                access_version: folder.access.version,
            })?;
        }
        channel.send(&Frame::Survey)?;
        let Frame::Status(status) = self.receive(&mut channel)? else { return Err(wrong_frame()) };
        self.channel = Some(channel);
        Ok(status)
    }

    fn receive(&mut self, channel: &mut Channel) -> io::Result<Frame> {
        loop {
            match channel.receive()? {
                Frame::Manifest(manifest) => {
                    let own = self.credential.roster.manifest.lineage();
                    // Only a hello has all that it takes to judge another history.
                    let theirs = manifest.claimed_lineage();
                    if own.is_apart_from(&theirs)
                        || ![own.history, self.greeted_in].contains(&theirs.history)
                    {
                        return Err(io::Error::other(OF_ANOTHER_HISTORY));
                    }
                    self.news.manifest = Some(*manifest)
                }
                Frame::Access(access) => self.news.access = Some(*access),
                Frame::Turn { is_granted, latest, unix_time: theirs } => {
                    let clock_lead = i128::from(unix_time()) - i128::from(theirs);
                    self.news.vote =
                        Some(Vote { is_granted, asked_at: self.dates.poll, latest, clock_lead });
                }
                frame => return Ok(frame),
            }
        }
    }

    /// It is put back only after a whole exchange, so no reply can answer an earlier request. The
    /// node has the caller's manifest before it reads anything else that is sent on it.
    fn take_channel(&mut self) -> Result<Channel, Error> {
        let Credential { roster, folder, hands_out, .. } = &self.credential;
        let folder = folder.as_ref().filter(|_| *hands_out);
        let mut channel = match self.channel.take() {
            Some(channel) => channel,
            None => {
                let hello = Hello {
                    manifest_serial: roster.manifest.serial,
                    incarnation: 0,
                    lane: Lane::Status,
                    access: None,
                    outlook: Outlook::default(),
                };
                let (channel, theirs) = Channel::dial_with(roster, self.node, || {
                    self.has_spoken.store(true, Relaxed);
                    hello
                })?;
                let list =
                    theirs.access.as_ref().map(SignedAccess::claimed_lineage).unwrap_or_default();
                self.greeted_in = theirs.outlook.lineage.history;
                let greeting = Greeting { outlook: theirs.outlook, list };
                if !self.credential.is_apart_from(&greeting) {
                    self.news.access = theirs.access;
                }
                (self.known_serial, self.greeting) = (theirs.manifest_serial, Some(greeting));
                self.news.greeting.clone_from(&self.greeting);
                channel
            }
        };
        if self.greeting.as_ref().is_some_and(|it| self.credential.is_apart_from(it)) {
            return Err(io::Error::other(OF_ANOTHER_HISTORY).into());
        }
        if let Some(folder) = folder
            && let Some(Greeting { outlook, .. }) = self.greeting.take()
        {
            if roster.manifest.serial != self.credential.first_serial
                && roster.manifest.passes_over(self.known_serial, outlook.lineage.history)
            {
                return Err(io::Error::other(PASSED_OVER).into());
            }
            channel.send(&Frame::Access(Box::new(folder.access.signed().clone())))?;
        }
        if folder.is_some() && self.known_serial < roster.manifest.serial {
            // The node would hang up, and no command could then sign a smaller one.
            if roster.manifest.fits_in_a_frame() {
                channel.send(&Frame::Manifest(Box::new(roster.manifest.signed().clone())))?;
            }
            self.known_serial = roster.manifest.serial;
        }
        Ok(channel)
    }
}

fn wrong_frame() -> Error {
    io::Error::other("its reply does not fit the request").into()
}

/// Something may listen in a node's place and pass its connections on, so not every dead node refuses them.
fn is_closure(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionRefused | ConnectionReset | UnexpectedEof)
}

const DENIAL: rustls::Error = rustls::Error::AlertReceived(rustls::AlertDescription::AccessDenied);
const UNKNOWN_KEY: rustls::Error =
    rustls::Error::InvalidCertificate(rustls::CertificateError::ApplicationVerificationFailure);

fn is_from_tls(error: &io::Error, wanted: rustls::Error) -> bool {
    error.get_ref().and_then(|cause| cause.downcast_ref()) == Some(&wanted)
}
