# A delete ended a doubt, and lost the last whole save

**Showed.** Two jobs in turn deleted their file, and died within the save. The only whole save was then gone. So it was after a script had moved a path in doubt away. A half that its job deleted before an error exit came back as whole.

**Found by.** A tester, which was a language model.

**Cause.** The first fix let a clean close end the doubt of a file without a mark, and an error exit passed over a deleted file.

**Fix.** A doubt goes on to whoever saves that name next, with the versions that are kept for it. An error exit follows a version into its deletion.

**Test.** `stored/delete_of_a_file_in_doubt_calls_the_mix_certain`, and `stored/half_save_that_its_handler_deletes_comes_back_as_whole`. The mix that was moved away has [an entry of its own](next-save-freed-a-moved-mix.md).

**Cost.** None.
