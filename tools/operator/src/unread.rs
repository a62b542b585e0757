//! Going on with disks that their nodes could not read in full.

use crate::fleet::Fleet;
use crate::output::println;
use crate::words;

#[derive(clap::Args, Default)]
pub struct Unread {
    /// Count nodes that could not read all their files, as if those files were lost. Give it only with the newest
    /// copy of the operator's folder: the files may be all that shows a copy to be old, and that would serve old values
    #[arg(long)]
    pub despite_unread_files: bool,
}

impl Unread {
    /// Call it once the nodes have loaded their disks.
    pub(crate) fn apply(&self, fleet: &mut Fleet) {
        fleet.survey.accepts_unread_disks = self.despite_unread_files;
        let unread = fleet.survey.unread_disks();
        if self.despite_unread_files && !unread.is_empty() {
            println!(
                "The files that {} could not read are LEFT OUT. It is ASSUMED that this is the newest \
                 copy of the operator's folder.",
                words::list("node", unread)
            );
        }
    }
}
