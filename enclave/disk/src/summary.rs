//! What a start found in the state folder.

use std::fmt;

/// What a folder held. None of it says whether the folder was current.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// Segments sealed by this node, whole or not, and the frames and bytes in them.
    pub segments: u64,
    pub frames: u64,
    pub bytes: u64,
    /// Segments that end in part of a frame or of the header, as after a power cut.
    pub torn: u64,
    /// Segments with bad bytes before intact frames.
    pub damaged: u64,
    /// Segments that the disk refused to read, in whole or in part. They are kept for the next start.
    pub unread: u64,
    /// Segments that the disk refused to flush, or whose names it did. They are loaded, and written again.
    pub unflushed: u64,
    /// Segments that do not open: another node's, or damaged in the header.
    pub foreign: u64,
    /// Things that are no segment at all, such as the node's saved manifest. They are left alone.
    pub ignored: u64,
}

impl Summary {
    pub fn is_clean(&self) -> bool {
        self.torn + self.damaged + self.unread + self.unflushed + self.foreign == 0
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { segments, frames, bytes, torn, damaged, unread, unflushed, foreign, ignored } =
            self;
        write!(f, "{frames} frames in {segments} segments of {bytes} bytes ")?;
        write!(f, "({torn} torn, {damaged} damaged, {unread} unread, {unflushed} unflushed, ")?;
        write!(f, "{foreign} foreign, {ignored} ignored)")
    }
}
