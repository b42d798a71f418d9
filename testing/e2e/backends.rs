//! One suite for three backends. The tests that are named here run on servers where they stand, and
//! again in a folder of each format.

/// Runs each test again with [`crate::rig::Rig::new`] making a folder.
macro_rules! in_both_formats {
    ($($module:ident: $($test:ident),+;)+) => {
        in_both_formats!(@in segments Segments $($module: $($test),+;)+);
        in_both_formats!(@in flat Flat $($module: $($test),+;)+);
    };
    (@in $name:ident $format:ident $($module:ident: $($test:ident),+;)+) => {
        mod $name {$($(
            #[test]
            fn $test() {
                crate::rig::FORMAT.set(Some(sheaf::Format::$format));
                crate::$module::$test();
            }
        )+)+}
    };
}

in_both_formats! {
    arrays:
        arrays_are_found_by_name_on_another_grid,
        one_rank_that_is_wrong_gives_all_the_same_clear_error,
        an_array_that_is_replicated_on_some_ranks_only_is_refused_and_not_left_out,
        cells_that_nobody_holds_are_inherited_only_from_the_same_arrays,
        a_list_near_the_limit_is_saved_and_one_past_it_is_refused,
        a_pinned_checkpoint_is_read_or_has_expired,
        a_load_of_the_newest_starts_again_if_that_expires_between_its_two_calls,
        a_save_in_the_background_has_its_snapshot_and_ends_only_with_the_last_rank,
        leaving_waits_for_the_background_and_a_death_fails_it;
    bad_input:
        overlap_within_a_rank,
        overlap_within_a_node,
        overlap_between_nodes,
        overlap_that_a_gap_makes_up_for,
        a_piece_past_the_end,
        a_piece_whose_end_overflows,
        a_buffer_that_is_too_short,
        a_file_that_is_too_large,
        checkpoint_zero,
        ranks_that_disagree,
        a_rank_that_reads_while_the_others_write,
        hostile_file_names,
        a_number_that_is_not_above_the_newest,
        bad_reads;
    c_program:
        the_example_carries_on_where_it_stopped_on_any_number_of_ranks,
        the_interface_works_as_documented,
        the_interface_works_in_exit_handlers_and_destructors,
        logging_leaves_no_colours_in_a_file_and_survives_a_broken_pipe,
        the_example_of_arrays_restarts_on_another_grid,
        arrays_and_background_saves_work_as_documented,
        a_program_without_a_launcher_is_a_job_of_one_rank,
        a_job_spans_launchers,
        survivors_learn_that_a_rank_died_and_the_name_serves_again,
        other_launchers_variables_are_understood,
        a_crowded_node_stays_within_its_memory;
    maps:
        a_masked_mesh_restarts_on_another_map_and_every_reader_sees_its_fill_value,
        a_cell_that_no_save_has_held_has_the_fill_value_and_any_other_is_inherited,
        no_cell_keeps_a_fill_value_that_a_later_save_changes_or_omits,
        the_holes_of_an_import_stay_zero_under_a_later_fill_value,
        an_id_that_is_out_of_range_or_owned_twice_is_named_on_all_ranks;
    components:
        components_save_one_checkpoint_with_all_that_any_rank_lists,
        an_omitted_array_inherits_nothing_and_its_gaps_need_a_fill_value,
        the_one_cell_that_is_missing_is_named_and_an_overlap_does_not_make_up_for_it,
        a_seed_that_differs_between_ranks_is_refused_in_every_save,
        components_that_contradict_each_other_are_named;
    checkpoints:
        old_numbers_expire_and_unused_ones_were_never_committed,
        inherited_bytes_outlive_the_checkpoint_that_wrote_them,
        a_removed_file_starts_again_from_nothing,
        of_two_jobs_that_save_one_number_exactly_one_wins,
        a_job_name_serves_again_with_any_number_of_ranks;
    comparing:
        a_copy_keeps_its_number_and_arrays_and_is_pinned,
        holes_are_neither_read_nor_copied_and_count_as_zeros,
        a_diff_names_the_first_differing_cell_and_the_largest_difference,
        a_digest_depends_only_on_the_cells,
        ranks_share_an_export_an_import_and_a_verification;
    netcdf:
        every_format_goes_in_and_comes_out_as_ncdump_shows_it,
        ranks_share_a_file_whose_cells_lie_at_odd_offsets;
    copies:
        an_export_is_the_checkpoint_that_was_asked_for,
        a_terabyte_of_holes_goes_in_and_out_as_holes,
        an_import_inherits_nothing,
        an_import_takes_more_pieces_than_can_be_mapped,
        an_import_has_one_direction_and_finds_its_number;
    going_back:
        checkpoints_that_were_gone_back_over_were_never_committed,
        a_number_that_is_used_again_is_another_checkpoint,
        going_back_needs_a_checkpoint_that_is_kept;
    pins:
        a_pinned_checkpoint_neither_expires_nor_counts,
        nobody_goes_back_past_a_pin_by_hand,
        keep_every_pins_the_multiples_as_they_are_saved,
        one_of_many_that_is_unpinned_expires,
        one_checkpoint_is_removed_unless_it_is_the_newest;
    resuming:
        a_job_passes_over_damage_and_its_first_save_sets_that_aside,
        a_file_without_a_whole_checkpoint_is_no_first_run,
        what_another_job_has_saved_since_is_not_set_aside,
        what_is_set_aside_is_freed_only_for_lack_of_room,
        a_job_lists_pins_and_goes_back,
        survivors_agree_if_a_rank_dies_while_it_resumes,
        the_calls_for_a_restart_work_in_c;
    compression:
        compressed_saves_are_read_on_every_path,
        a_series_of_fields_is_restarted_on_either_grid;
    long_lists:
        a_long_list_is_kept_with_each_of_many_checkpoints,
        ranks_that_give_different_long_attributes_save_them_all;
    metadata:
        each_checkpoint_has_its_own_metadata_and_still_inherits_cells,
        metadata_that_is_wrong_or_differs_on_one_rank_is_refused_on_all;
    mount:
        files_appear_under_their_names_as_they_are_saved_and_removed,
        an_open_file_stays_its_checkpoint_until_it_is_closed,
        readers_get_whole_checkpoints_that_are_new_enough_while_a_job_saves,
        any_range_of_a_gathered_and_layered_checkpoint_is_read,
        ncdump_and_h5dump_show_what_they_show_of_an_ordinary_file,
        a_terabyte_of_holes_is_copied_as_holes,
        a_signal_unmounts_it_and_frees_what_was_open;
    mount_faults:
        damage_is_an_error_and_never_wrong_bytes;
    patterns:
        random_checkpoints_match_a_plain_image,
        a_long_series_of_small_updates_stays_right_and_small,
        bytes_that_were_cut_off_do_not_come_back,
        one_byte_pieces,
        one_rank_has_nearly_everything_and_most_have_nothing,
        a_piece_over_four_gibibytes;
}
