//! What a client sends.

use std::io::Result;

use pawl_core::{
    Ask, Call, Command, Fields, Follow, Interest, Operation, Relayed, Test, Value, Write,
};

use super::{Frame, Reader, Writer, malformed};

/// No release gives this kind a meaning.
const UNKNOWN: u8 = 0;
const PING: u8 = 1;
const EPOCHS: u8 = 2;
const READ: u8 = 3;
const INSPECT: u8 = 4;
const LIST: u8 = 5;
const FOLLOW: u8 = 6;
const WRITE: u8 = 7;

const DELETE: u8 = 1;
const PUT_STRING: u8 = 2;
const PUT_HASH: u8 = 3;
const PUT_ALWAYS: u8 = 4;
const PUT_IF_ABSENT: u8 = 5;
const PUT_IF_PRESENT: u8 = 6;
const PUT_IF_EQUAL: u8 = 7;
const SET_FIELDS: u8 = 8;
const DELETE_FIELDS: u8 = 9;

impl Frame for Call {
    fn write(&self, out: &mut Writer) {
        out.u64(self.id).u16(self.shard).u64(self.edition);
        match &self.ask {
            Ask::Unknown => out.u8(UNKNOWN),
            Ask::Ping => out.u8(PING),
            Ask::Epochs => out.u8(EPOCHS),
            Ask::Run(Operation::Read { key }) => out.u8(READ).bytes(key),
            Ask::Run(Operation::Inspect { key }) => out.u8(INSPECT).bytes(key),
            Ask::Run(Operation::List { bucket }) => out.u8(LIST).u16(*bucket),
            Ask::Run(Operation::Follow(follow)) => out
                .u8(FOLLOW)
                .list(&follow.bookmarks, Writer::bookmark)
                .optional(follow.interest.hashes(), |out, it| {
                    out.list(it.iter().copied(), Writer::u16)
                }),
            Ask::Run(Operation::Write(write)) => out
                .u8(WRITE)
                .bytes(&write.key)
                .u64(write.version)
                .optional(write.last_epoch, Writer::period)
                .optional(write.accepts().as_ref(), Writer::offer)
                .list(write.attempts(), Writer::attempt)
                .command(&write.command),
        };
    }

    #[inline]
    fn read(input: &mut Reader) -> Result<Call> {
        let (id, shard, edition) = (input.u64()?, input.u16()?, input.u64()?);
        let ask = match input.u8()? {
            PING => Ask::Ping,
            EPOCHS => Ask::Epochs,
            READ => Ask::Run(Operation::Read { key: input.key()? }),
            INSPECT => Ask::Run(Operation::Inspect { key: input.key()? }),
            LIST => Ask::Run(Operation::List { bucket: input.u16()? }),
            FOLLOW => {
                let bookmarks = input.list(Reader::bookmark)?;
                let hashes = input.optional(|it| it.list(Reader::u16))?;
                Ask::Run(Operation::Follow(Box::new(Follow {
                    bookmarks,
                    interest: Interest::of_given(hashes),
                })))
            }
            WRITE => input.write()?.map_or(Ask::Unknown, |write| Ask::Run(write.into())),
            _ => Ask::Unknown,
        };
        Ok(Call { id, shard, edition, ask })
    }
}

impl Writer<'_> {
    fn command(&mut self, command: &Command) -> &mut Self {
        match command {
            Command::Put(None) => self.u8(DELETE),
            Command::Put(Some(Value::String(value))) => self.u8(PUT_STRING).bytes(value),
            Command::Put(Some(Value::Hash(fields))) => self.u8(PUT_HASH).bytes(fields.as_bytes()),
            Command::PutIf { test, value, returns_old } => match test {
                Test::Always => self.u8(PUT_ALWAYS),
                Test::Absent => self.u8(PUT_IF_ABSENT),
                Test::Present => self.u8(PUT_IF_PRESENT),
                Test::Equals(old) => self.u8(PUT_IF_EQUAL).bytes(old),
            }
            .optional(value.as_deref(), Writer::bytes)
            .flag(*returns_old),
            Command::SetFields { fields, overwrites } => {
                self.u8(SET_FIELDS).bytes(fields.as_bytes()).flag(*overwrites)
            }
            Command::DeleteFields(names) => {
                self.u8(DELETE_FIELDS).list(names, |out, name| out.bytes(name))
            }
        }
    }
}

impl Reader<'_> {
    /// `None` if its command is unknown. It is always relayed, so a call that was held up stores nothing.
    fn write(&mut self) -> Result<Option<Write>> {
        let (key, version, last_epoch) = (self.key()?, self.u64()?, self.optional(Reader::period)?);
        let accepts = self.optional(Reader::offer)?.map(Box::new);
        let relayed = Some(Relayed { accepts, attempts: self.list(Reader::attempt)? });
        let command = match self.u8()? {
            DELETE => Command::Put(None),
            PUT_STRING => Command::Put(Some(Value::String(self.boxed()?))),
            PUT_HASH => Command::Put(Some(Value::Hash(self.fields()?))),
            PUT_ALWAYS => self.put_if(Test::Always)?,
            PUT_IF_ABSENT => self.put_if(Test::Absent)?,
            PUT_IF_PRESENT => self.put_if(Test::Present)?,
            PUT_IF_EQUAL => self.boxed().and_then(|old| self.put_if(Test::Equals(old)))?,
            SET_FIELDS => Command::SetFields { fields: self.fields()?, overwrites: self.flag()? },
            DELETE_FIELDS => Command::DeleteFields(self.list(Reader::boxed)?),
            _ => return Ok(None),
        };
        Ok(Some(Write { last_epoch, relayed, ..Write::of(&key, version, command) }))
    }

    fn put_if(&mut self, test: Test) -> Result<Command> {
        Ok(Command::PutIf { test, value: self.optional(Reader::boxed)?, returns_old: self.flag()? })
    }

    fn fields(&mut self) -> Result<Fields> {
        Fields::from_bytes(self.boxed()?).ok_or_else(malformed)
    }
}
