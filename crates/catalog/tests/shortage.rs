//! A process remembers its lack of descriptors, so this test has one to itself.

use sheaf_catalog::CatalogError;
use sheaf_core::SheafError;
use sheaf_net::os::explain_shortage;

#[test]
fn no_quorum_names_the_limit_once_descriptors_have_run_out() {
    const EMFILE: i32 = 24;
    let error = || SheafError::from(CatalogError::NoQuorum);
    assert!(!error().message.contains("ulimit"));

    explain_shortage(std::io::Error::from_raw_os_error(EMFILE));
    assert!(error().message.contains("`ulimit -n`, now"), "{}", error());
    assert!(CatalogError::is_no_quorum(&error()));
}
