# A server that is cut off from the catalog makes a refusal late

**Showed.** Seeds 731000048, 731000300 and 731000645 of the scenario `shortages`, on 82c256a9. Calls ended 5, 51 and 61 s late.

**Found by.** The simulator, in a sweep of fresh seeds.

**Cause.** In each, a server answered probes but could not reach the catalog. It takes no write and copies no change, so too few were left for a save. But `Servers::supply` counted it as working,
and each try took 8 s to fail.

**Fix.** A server says in its answer to a probe whether the catalog has answered it. A save counts it as out, unless no server is in touch. A read does not.

**Test.** `a_server_without_the_catalog_is_out_for_a_save_unless_all_are`, in `crates/store/src/servers/remote.rs`.

**Cost.** None.
