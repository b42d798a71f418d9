# An export took a name that belonged to another file

**Found by.** A review of the commands.

**Showed.** `sheaf export ocean DIR/ice` replaced the flat file of `ice`, whose readers then got the ocean. `sheaf export ocean DIR/new.sheaf` succeeded, and stood in the way of every save of `new`.

**Cause.** An export looked only for its own flat file, and for names within a `FILE.sheaf`.

**Fix.** crates/cli/src/export_target.rs goes by what lies beside the target, in any store. It refuses a flat file, its list, and within a store a name that ends in `.sheaf`.

**Test.** `interfaces/export_takes_a_name_of_another_file`.

**Cost.** None.
