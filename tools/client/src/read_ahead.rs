//! Reads a socket in large pieces on behalf of TLS, which would ask for 4 KB at a time.
//!
//! It holds memory only while it holds bytes. Most connections are idle, and a buffer for each was most
//! of a quiet client's size.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const READ_BYTES: usize = 32 << 10;

pub(crate) struct ReadAhead<S> {
    socket: S,
    ahead: VecDeque<u8>,
}

impl<S> ReadAhead<S> {
    pub fn new(socket: S) -> ReadAhead<S> {
        ReadAhead { socket, ahead: VecDeque::new() }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ReadAhead<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        out: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.ahead.is_empty() {
            let mut space = [const { MaybeUninit::uninit() }; READ_BYTES];
            let mut read = ReadBuf::uninit(&mut space);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut read))?;
            let (now, later) = read.filled().split_at(read.filled().len().min(out.remaining()));
            out.put_slice(now);
            self.ahead = later.to_vec().into();
        } else {
            let length = self.ahead.len().min(out.remaining());
            out.put_slice(&self.ahead.make_contiguous()[..length]);
            self.ahead.drain(..length);
            if self.ahead.is_empty() {
                self.ahead = VecDeque::new();
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ReadAhead<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn bytes_come_in_order_and_leave_no_memory_behind() {
        let bytes = Vec::from_iter((0..3 * READ_BYTES).map(|it| (it % 251) as u8));
        let (mut reader, mut read) = (ReadAhead::new(&bytes[..]), vec![0; bytes.len()]);
        for piece in read.chunks_mut(1_000) {
            reader.read_exact(piece).await.unwrap();
        }
        assert!(read == bytes && reader.ahead.capacity() == 0);
    }
}
