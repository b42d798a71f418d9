# A delete ended a doubt, and lost the last whole save

**Showed.** Two jobs in turn deleted their file, and died within the save. The only whole save was then gone. So it was after a script had moved a path in doubt away. A half that its job deleted before an error exit came back as whole.

**Found by.** A tester, which was a language model.

**Cause.** The first fix let a clean close end the doubt of a file without a mark, and an error exit passed over a deleted file.

**Fix.** A doubt goes on to whoever saves that name next, with the versions that are kept for it. An error exit follows a version into its deletion. A mix that was moved away is still read once its old name has been saved anew.

**Test.** `stored/delete_of_a_file_in_doubt_calls_the_mix_certain`, and `stored/half_save_that_its_handler_deletes_comes_back_as_whole`. `stored/next_save_at_the_old_name_frees_a_moved_mix` is expected to fail on its other half.

**Cost.** None.
