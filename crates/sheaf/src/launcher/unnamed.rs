//! Launches that their launcher numbers, and does not name.
//!
//! Nothing that such a rank can see tells its own launch from another. So its user must name the launch,
//! or else ranks of two could join as one job and save a checkpoint of both.

use sheaf_core::{SheafError, Status};
use sheaf_net::os::variables;

use super::known::Kind;
use super::{JobLauncher, ancestors};

impl JobLauncher<'_> {
    /// Fails if a job of `size` ranks could be joined by ranks of another launch.
    pub fn require_named_launch(&self, size: u32) -> Result<(), SheafError> {
        match self.why_unnamed() {
            Some(why) if size > 1 && self.given_launch().is_none() => {
                Err(Status::Invalid.because(format!(
                    "{why}, so the ranks of two launches could mix. Give all ranks of each launch a \
                     new SHEAF_LAUNCH, such as $(uuidgen), or use sheaf_join_comm"
                )))
            }
            _ => Ok(()),
        }
    }

    /// The user's name for a launch that has no other.
    pub(super) fn given_launch(&self) -> Option<String> {
        variables::text(self.variable, "SHEAF_LAUNCH").filter(|_| self.why_unnamed().is_some())
    }

    fn why_unnamed(&self) -> Option<&'static str> {
        // Ranks that are numbered by hand may come from several launches.
        let known = self.known.filter(|_| !self.is_set("SHEAF_RANK"))?;
        match known.kind {
            Kind::Pbs if !known.is_batch_script(self.variable) => {
                Some("pbsdsh does not name its launches")
            }
            Kind::Pmi if self.is_hydras_proxy_hidden() => {
                Some("this process cannot see the proxy of its mpiexec, as in a container")
            }
            _ => None,
        }
    }

    fn is_hydras_proxy_hidden(&self) -> bool {
        self.is_set("MPI_LOCALNRANKS")
            && !self.is_set("I_MPI_HYDRA_UUID")
            && ancestors::hydra_control_port().is_none()
    }
}
