//! Who may read and write what Sheaf makes.

pub mod access_list;
pub mod guest;
pub mod heir;
pub mod privacy;
pub mod private_dir;
pub mod private_file;
pub mod unmapped;
