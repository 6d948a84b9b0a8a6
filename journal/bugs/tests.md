# The tests of each bug

These tests once began with the id of a bug, and other pages of the journal name them so. The ids told a reader nothing, and a script took them off.

| Id | Test | In |
|---|---|---|
| an101 | `no_estimate_is_under_its_own_narrow_total` | `lib/query/tests/per_phone.rs` |
| an2, kd31, jn28 | `a_running_job_counts_a_value_that_the_schema_gained` | `ops/cli/tests/commands/losses.rs` |
| an25 | `an_old_app_counts_a_value_that_its_schema_lacks` | `ops/cli/tests/commands/losses.rs` |
| an70 | `a_long_job_does_not_lack_for_good_the_new_installations_of_its_28th_day` | `ops/cli/tests/commands/respondents.rs` |
| an71 | `a_job_on_check_ins_lacks_the_apps_that_skip_it` | `ops/cli/tests/commands/respondents.rs` |
| an72 | `a_release_of_six_hours_goes_by_the_phones_of_those_hours` | `ops/cli/tests/commands/respondents.rs` |
| an73 | `a_job_lacks_the_old_apps_that_join_after_the_schema_has_grown` | `ops/cli/tests/commands/respondents.rs` |
| an74 | `a_lower_bound_times_a_column_that_is_never_negative_is_one_in_a_sum_over_that_column` | `lib/results/src/report.rs` |
| an75 | `no_job_lacks_the_apps_that_had_a_schema_before_its_first_job` | `ops/cli/tests/commands/respondents.rs` |
| an80 | `no_release_is_whole_before_its_respondents_are_counted` | `ops/cli/tests/commands/respondents.rs` |
| an82 | `phones_that_were_given_no_schema_are_respondents` | `ops/cli/tests/commands/respondents.rs` |
| ap1 | `a_download_that_outlasts_every_run_stops_neither_tokens_nor_uploads` | `client/sdk/src/lives/mishaps.rs` |
| ap10 | `an_upload_that_a_move_to_another_deployment_gave_up_is_reported` | `client/sdk/src/lives/mishaps.rs` |
| ap11 | `no_flipped_bit_makes_the_history_say_what_is_false_or_costs_another_upload` | `client/sdk/src/history.rs` |
| ap13 | `a_pending_upload_gets_its_verdict_on_a_full_disk_and_keeps_it` | `client/phone/tests/phone/change_log.rs` |
| ap14 | `an_opt_in_that_failed_does_not_take_effect_at_the_next_launch` | `client/phone/tests/phone/change_log.rs` |
| ap15 | `a_vault_that_seemed_empty_once_still_gives_a_reinstalled_app_its_token` | `client/phone/tests/phone/recovery.rs` |
| ap16 | `an_older_model_makes_way_once_all_of_a_newer_one_that_then_fits_has_come` | `client/sdk/src/lives/mishaps.rs` |
| ap16b | `the_daily_work_never_deletes_a_model_that_the_app_asks_for_by_its_version` | `client/sdk/src/lives/mishaps.rs` |
| ap16c | `an_attached_model_that_is_not_kept_is_downloaded_only_once` | `client/sdk/src/lives/mishaps.rs` |
| ap2 | `two_folders_with_one_vault_upload_once_a_day_for_each_account` | `client/phone/tests/phone/recovery.rs` |
| ap3 | `a_folder_has_one_vault_however_it_is_spelt_moved_or_reinstalled` | `client/sdk/src/vault.rs` |
| ap30 | `turning_domains_off_is_not_lost_while_they_are_being_turned_on` | `client/sdk/src/recording/tests.rs` |
| ap31 | `a_shared_run_downloads_the_model_too` | `client/sdk/src/lives/mishaps.rs` |
| ap32 | `a_default_vault_that_takes_no_more_writes_gives_none` | `client/sdk/src/vault.rs` |
| ap4 | `a_model_is_downloaded_at_the_next_run_whatever_became_of_the_last_download_or_the_upload` | `client/sdk/src/lives/mishaps.rs` |
| ap40 | `no_damage_to_the_end_of_the_state_passes_for_a_restore` | `client/sdk/src/lives/mishaps.rs` |
| ap41 | `a_verdict_that_an_old_file_on_a_full_disk_had_no_place_for_is_asked_for_again` | `client/phone/tests/phone/change_log.rs` |
| ap5 | `an_upload_that_the_history_had_no_room_for_is_carried` | `client/sdk/src/lives/mishaps.rs` |
| ap50 | `each_of_a_warnings_actions_counts_once_wherever_check_ins_fall` | `client/sdk/src/lives/rows.rs` |
| ap51 | `bursts_of_equal_warnings_do_not_end_the_wait_for_actions` | `client/sdk/src/lives/rows.rs` |
| ap52 | `a_front_that_withholds_views_gets_no_more_uploads_beside_fetches` | `client/sdk/src/lives/runs.rs` |
| ap52 | `a_phone_whose_first_run_of_each_day_times_out_uploads_in_its_second` | `client/sdk/src/lives/runs.rs` |
| ap52 | `any_runs_with_no_network_keep_the_timetables_promises` | `client/sdk/src/lives/runs.rs` |
| ap52b | `a_run_with_no_network_does_not_use_up_the_retries_of_the_days_first_check_in` | `client/sdk/src/lives/mishaps.rs` |
| ap53 | `a_ledger_whose_time_stood_still_over_midnight_costs_no_day` | `client/sdk/src/lives/runs.rs` |
| ap57 | `an_upload_gives_the_old_schemas_size_until_every_job_has_had_the_old_apps_last_day` | `client/sdk/src/lives/rows.rs` |
| ap58 | `a_weekly_phone_skips_no_run_for_one_that_is_late_or_loses_its_receipt` | `client/sdk/src/lives/runs.rs` |
| ap6 | `a_folder_stays_where_it_was_though_its_path_comes_to_mean_another` | `client/sdk/src/folder.rs` |
| ap7 | `test_an_interruption_during_a_request_reaches_the_app` | `client/sdk/tests/phones.py` |
| ap70 | `the_only_model_stays_if_a_new_one_does_not_fit_whatever_the_order_of_its_files` | `client/sdk/src/lives/mishaps.rs` |
| ap80 | `a_model_is_published_over_a_line_on_which_it_takes_over_a_minute` | `ops/cli/tests/commands/uplink.rs` |
| ap81 | `a_retired_jobs_whole_day_missed_no_hour` | `ops/cli/tests/commands/lacks.rs` |
| ap82 | `a_job_that_was_replaced_before_it_began_adds_no_column_to_an_export` | `ops/cli/tests/commands/lacks.rs` |
| ap83 | `a_blob_is_stored_over_a_line_of_100_kb_a_second` | `services/ledger/tests/cluster/slow_lines.rs` |
| ap9 | `a_refusal_lasts_on_a_disk_that_can_make_no_file` | `client/sdk/src/folder/marks.rs` |
| dl11 | `the_frozen_enclaves_of_one_build_cost_another_no_receipt` | `ops/cli/tests/nodes/builds.rs` |
| dl13 | `the_days_first_check_in_asks_again_for_its_view` | `client/sdk/src/lives/mishaps.rs` |
| dl13 | `test_a_server_that_takes_no_connection_is_passed_over` | `client/sdk/tests/phones.py` |
| dl14 | `a_pending_upload_is_sent_though_the_timetable_is_lost` | `client/sdk/src/lives/mishaps.rs` |
| dl15 | `a_home_that_can_hold_no_vault_gives_none` | `client/sdk/src/vault.rs` |
| dl16 | `a_relay_whose_front_gives_it_no_checkpoint_is_not_ready` | `ops/cli/tests/commands/sick_fronts.rs` |
| dl5 | `a_lone_keeper_is_named_if_its_line_is_slow_or_its_disk_hangs` | `ops/cli/tests/commands/sicknesses.rs` |
| fl11 | `warnings_that_wait_for_a_later_upload_are_counted_once` | `ops/cli/tests/fleet/phones.rs` |
| fl12 | `test_the_proxies_prove_every_key_that_is_asked_for` | `outside/tests/test_judge.py` |
| h15 | `an_upload_that_may_name_a_domain_is_never_sent_again_and_its_warnings_count_once` | `client/sdk/src/lives/mishaps.rs` |
| h15 | `turning_domains_off_keeps_an_upload_that_cannot_name_one_and_reports_any_other_that_gets_no_verdict` | `client/sdk/src/lives/mishaps.rs` |
| jn10 | `a_restore_of_a_triple_with_all_its_keepers_leaves_the_open_hour_unverified` | `ops/cli/tests/nodes/rollbacks.rs` |
| jn14 | `sixteen_triples_that_share_four_cores_carry_a_load_that_one_does` | `ops/cli/tests/nodes/fleets.rs` |
| jn15 | `a_slot_that_cannot_be_counted_holds_up_no_later_hour_of_its_day` | `ops/cli/tests/nodes/stalls.rs` |
| jn15 | `a_slot_that_cannot_be_counted_holds_up_no_other_day` | `ops/cli/tests/nodes/stalls.rs` |
| jn17 | `a_lost_seal_that_waited_for_a_dead_store_takes_no_hour_that_began_meanwhile` | `ops/cli/tests/nodes/losses.rs` |
| jn18 | `a_weekly_phone_that_runs_just_after_midnight_sends_every_day_once` | `client/phone/tests/phone/actions.rs` |
| jn19 | `a_day_on_which_the_app_is_open_is_covered_though_it_has_no_event_and_no_run` | `client/sdk/src/lives/runs.rs` |
| jn19 | `the_days_since_the_phone_started_are_covered_though_the_app_was_not_launched` | `client/sdk/src/lives/runs.rs` |
| jn2 | `a_copy_that_runs_while_the_triple_is_stopped_and_is_then_thrown_away_costs_nothing` | `ops/cli/tests/nodes/copies.rs` |
| jn2 | `machines_that_a_restore_has_replaced_hand_over_what_the_backup_lacks` | `ops/cli/tests/nodes/copies.rs` |
| jn2 | `the_uploads_of_a_triple_and_of_its_running_copy_are_all_counted` | `ops/cli/tests/nodes/copies.rs` |
| jn24 | `a_jobs_counts_are_erased_after_its_last_release_though_a_longer_one_needs_the_checkpoint` | `enclave/aggregator/src/tests/nodes.rs` |
| jn24 | `no_disk_keeps_the_secret_of_a_released_jobs_counts_though_a_longer_release_is_to_come` | `ops/cli/tests/nodes/keys.rs` |
| jn30 | `a_flipped_bit_in_the_number_of_a_files_format_loses_nothing` | `client/phone/tests/phone/formats.rs` |
| jn9 | `a_triple_is_kept_while_it_stores_another_shards_uploads_or_counts` | `ops/cli/tests/nodes/removing.rs` |
| jo10 | `a_flood_from_one_address_sheds_no_connection_from_another` | `lib/serving/tests/serving/main.rs` |
| jo2 | `a_row_can_be_flushed_while_a_server_is_slow` | `client/sdk/src/recording/tests.rs` |
| jo4 | `no_flipped_bit_in_the_state_loses_a_warning` | `client/phone/tests/phone/change_log.rs` |
| k20e | `a_full_disk_keeps_a_thousand_small_writes_in_order_across_restarts` | `client/phone/tests/phone/change_log.rs` |
| k20e | `a_description_that_changes_nothing_is_not_written` | `client/sdk/src/recording/tests.rs` |
| k20f | `a_task_that_is_begun_within_a_request_says_busy` | `client/sdk/src/recording/tests.rs` |
| k22c | `a_restore_to_before_a_wipe_is_unverified_if_the_third_disk_was_away` | `ops/cli/tests/accidents/old_disks.rs` |
| k22c | `a_power_cut_that_spares_two_witnesses_leaves_nothing_unverified` | `ops/cli/tests/accidents/rollbacks.rs` |
| k22c | `a_release_is_unverified_if_every_witness_that_knew_of_it_has_forgotten` | `ops/cli/tests/accidents/rollbacks.rs` |
| k22c | `a_release_is_unverified_if_two_witnesses_go_back_and_the_third_is_silent` | `ops/cli/tests/accidents/rollbacks.rs` |
| k23 | `a_release_whose_numbers_a_restore_took_from_every_disk_ends_as_lost` | `ops/cli/tests/accidents/releases.rs` |
| k23b | `only_the_loss_of_the_group_that_drew_a_release_lets_it_stay_pending` | `lab/checker/tests/judge/losses.rs` |
| k4c | `a_folder_that_is_moved_aside_and_back_answers_no_job_twice_a_day_without_tokens` | `client/phone/tests/phone/recovery.rs` |
| k4c | `with_no_home_a_folder_that_is_moved_aside_and_back_shares_a_vault_with_the_one_in_its_place` | `client/sdk/src/vault.rs` |
| k4f | `a_change_of_mode_is_harmless_where_a_stamp_has_only_its_time_of_last_change` | `client/sdk/src/folder/restores.rs` |
| k8n | `a_holder_that_thaws_waits_for_its_successor_if_the_keepers_are_restored` | `ops/cli/tests/commands/issuing/standby.rs` |
| k8n | `a_standby_waits_for_the_holder_if_the_keepers_are_wiped` | `ops/cli/tests/commands/issuing/standby.rs` |
| kd10 | `an_event_counts_though_seven_uploads_in_a_row_were_refused` | `client/phone/tests/phone/carrying.rs` |
| kd10 | `an_event_is_carried_however_long_the_phone_stays_away` | `client/phone/tests/phone/carrying.rs` |
| kd10 | `an_upload_that_never_left_is_not_one_of_an_events_eight` | `client/phone/tests/phone/carrying.rs` |
| kd2 | `a_restore_of_a_group_with_all_its_keepers_leaves_only_the_open_hours_unverified` | `ops/cli/tests/accidents/keepers.rs` |
| kd25 | `a_phone_that_gets_one_part_of_an_offers_lists_in_each_run_checks_in` | `client/sdk/src/lives/downloads.rs` |
| kd26 | `the_ledger_connects_and_logs_entries_with_its_witnesses_700_ms_away` | `services/ledger/tests/cluster/slow_lines.rs` |
| kd27 | `two_witnesses_and_the_leader_do_not_move_time_against_the_other_four_clocks` | `services/ledger/tests/cluster/clocks.rs` |
| kd3 | `a_late_action_counts_once_and_its_warning_is_not_counted_again` | `client/phone/tests/phone/actions.rs` |
| kd38 | `a_loss_excuses_one_later_draw_of_a_release_that_its_group_had_a_part_in` | `lab/checker/tests/judge/losses.rs` |
| kd3b | `an_action_that_the_user_comes_back_to_counts_once` | `client/phone/tests/phone/actions.rs` |
| kd4 | `a_thread_that_is_behind_is_excused_by_no_gap_and_no_silence` | `lib/serving/src/lag.rs` |
| kd4 | `a_thread_that_shares_its_core_stays_swamped_while_handshakes_queue` | `lib/serving/src/queue.rs` |
| kd4 | `no_handshake_is_made_for_a_caller_who_has_queued_for_a_second` | `lib/serving/src/queue.rs` |
| kd6 | `a_phone_keeps_its_events_while_the_ledger_shows_the_present_hour_as_lost` | `client/phone/tests/phone/carrying.rs` |
| lg11 | `a_draft_that_would_take_the_last_of_the_room_is_not_begun` | `lib/register/tests/disk.rs` |
| lg12 | `two_fast_witnesses_do_not_move_time_while_a_third_restarts` | `services/ledger/tests/cluster/clocks.rs` |
| lg2 | `entries_are_witnessed_though_a_round_trip_to_the_keepers_takes_three_seconds` | `services/ledger/tests/cluster/slow_lines.rs` |
| lg4 | `a_flipped_bit_in_any_copy_is_mended_before_the_copy_is_needed` | `ops/cli/tests/commands/issuing/copies.rs` |
| lg6 | `a_proposer_that_is_cut_off_from_its_peers_sends_no_request_out_of_turn` | `ops/cli/tests/commands/stock_witnesses.rs` |
| lg9 | `one_peer_with_a_right_clock_lets_a_slow_leader_go_on_after_an_outage` | `services/ledger/tests/cluster/clocks.rs` |
| m2 | `nor_does_it_if_no_machine_remembers_that_it_was_declared_lost` | `ops/cli/tests/accidents/machines.rs` |
| nd1 | `a_wiped_node_serves_but_is_not_ready_while_the_only_other_copy_is_away` | `ops/cli/tests/nodes/refilling.rs` |
| nd2 | `every_machine_is_declared_lost_and_replaced_in_turn_and_nothing_is_lost` | `ops/cli/tests/nodes/refilling.rs` |
| nd3 | `the_status_names_a_disk_that_fails_or_hangs_though_its_node_has_nothing_to_write` | `ops/cli/tests/nodes/disks.rs` |
| nd4 | `a_disk_whose_syncs_hang_is_still_read_however_many_files_wait` | `lib/store/tests/store.rs` |
| nd4 | `a_node_that_restarts_beside_a_hung_disk_saves_and_releases` | `ops/cli/tests/nodes/disks.rs` |
| nd50 | `an_inquiry_is_encapsulated_to_the_gateway_key_that_is_on_offer_now` | `client/phone/tests/phone/inquiries.rs` |
| nd51 | `an_upload_for_a_later_hour_is_put_off_and_a_drain_loses_no_hour_by_it` | `ops/cli/tests/nodes/draining.rs` |
| nd52 | `an_upload_for_a_later_hour_does_not_widen_a_loss_of_batches` | `ops/cli/tests/nodes/losses.rs` |
| nd6 | `a_replaced_node_neither_counts_nor_releases` | `ops/cli/tests/nodes/replaced.rs` |
| nd70 | `a_fence_outlives_keepers_that_restart_in_turn` | `lab/model-check/tests/segments/stories.rs` |
| nd70 | `a_slow_sealer_cannot_use_the_promises_of_keepers_that_have_since_restarted_in_turn` | `lab/model-check/tests/segments/stories.rs` |
| nd70 | `keepers_that_restart_in_turn_unnoticed_count_for_the_writer_and_for_its_successor` | `lab/model-check/tests/segments/stories.rs` |
| nd70 | `keepers_that_were_restored_together_count_for_nobody_and_nor_do_their_descendants` | `lab/model-check/tests/segments/stories.rs` |
| nd70 | `every_node_gives_receipts_though_keepers_restarted_in_turn_unnoticed_while_the_ledger_was_down` | `ops/cli/tests/nodes/receipts.rs` |
| nd72 | `each_command_works_at_once_though_two_witnesses_are_three_seconds_away` | `ops/cli/tests/commands/slow_lines.rs` |
| nd8 | `the_metrics_of_the_alerts_follow_the_nodes_health` | `ops/cli/tests/nodes/metrics.rs` |
| nd80 | `a_proposer_that_can_call_nobody_gives_way_soon` | `services/ledger/tests/cluster/slow_lines.rs` |
| nd90 | `keepers_that_restart_together_with_one_node_leave_nothing_unverified` | `ops/cli/tests/accidents/keepers.rs` |
| o2d | `an_offer_by_hand_for_a_build_with_two_of_three_endorsements_is_refused` | `services/ledger/src/offers/plan/tests/endorsements.rs` |
| op12 | `a_drained_triple_serves_until_another_has_started` | `ops/cli/tests/nodes/draining.rs` |
| op13 | `nodes_that_are_added_do_not_run_the_build_of_an_upgrade_that_was_called_off` | `ops/cli/tests/nodes/draining.rs` |
| op14 | `the_only_group_that_runs_is_not_drained` | `ops/cli/tests/nodes/draining.rs` |
| op3 | `a_finished_triple_is_removed` | `ops/cli/tests/nodes/removing.rs` |
| op4 | `an_upgrade_is_taken_back_and_uploads_go_on_once_its_build_is_retired` | `ops/cli/tests/nodes/builds.rs` |
| op40 | `the_only_group_that_runs_today_is_not_hurried_out_for_one_that_serves_later` | `ops/cli/tests/commands/mishaps.rs` |
| op5 | `nodes_are_refused_a_build_that_they_cannot_run_before_anything_changes` | `ops/cli/tests/nodes/builds.rs` |
| op7 | `a_replaced_node_that_cannot_hear_the_ledger_is_given_no_keys` | `ops/cli/tests/nodes/replaced.rs` |
| op70 | `a_backup_from_the_middle_of_a_rotation_can_be_rotated_again` | `ops/cli/tests/commands/restoring.rs` |
| op72 | `servers_with_nodes_move_although_the_whole_ledger_was_lost_with_them` | `ops/cli/tests/commands/changing.rs` |
| op73 | `nodes_stop_asking_for_a_release_that_was_given_up_though_a_longer_one_needs_its_hour` | `ops/cli/tests/nodes/losses.rs` |
| op74 | `a_group_that_is_in_no_backup_is_named_before_its_first_day` | `ops/cli/tests/commands/restoring.rs` |
| op75 | `a_relay_whose_folder_was_handed_away_stops_no_rotation` | `ops/cli/tests/commands/released/to_tls.rs` |
| op8 | `a_follower_that_was_replaced_joins_no_majority` | `services/ledger/tests/cluster/sick_peers.rs` |
| op80 | `a_role_that_cannot_start_stops_no_other_on_its_machine_and_returns_by_itself` | `ops/cli/tests/commands/operating.rs` |
| op81 | `a_release_is_not_given_up_while_a_front_cannot_read_its_disk` | `ops/cli/tests/accidents/releases.rs` |
| op83 | `a_removed_triple_that_a_restore_brings_back_holds_up_no_giving_up` | `ops/cli/tests/commands/restoring.rs` |
| op85 | `an_issuer_whose_file_is_from_before_a_rotation_knows_why_it_cannot_start` | `services/issuer/src/import.rs` |
| op86 | `the_status_fails_while_the_nodes_can_spare_no_other_keeper` | `ops/cli/tests/accidents/keepers.rs` |
| op9 | `a_hurried_upgrade_after_a_drain_leaves_every_phone_a_group` | `ops/cli/tests/commands/mishaps.rs` |
| ph1 | `a_phone_that_is_run_at_uneven_hours_checks_in_on_every_day` | `client/sdk/src/lives/runs.rs` |
| ph10 | `turning_domains_off_leaves_none_that_was_never_sent` | `client/sdk/src/lives/mishaps.rs` |
| ph11 | `sealed_events_that_made_way_are_counted_as_dropped_only_if_their_upload_did_not_count` | `client/phone/tests/phone/carrying.rs` |
| ph12 | `a_phone_keeps_its_events_while_the_group_cannot_answer` | `client/phone/tests/phone/inquiries.rs` |
| ph14 | `each_upload_after_a_long_wait_has_the_events_of_as_many_days_as_it_covers` | `client/phone/tests/phone/coverage.rs` |
| ph14 | `the_days_that_do_not_fit_in_one_upload_go_in_the_next` | `client/phone/tests/phone/coverage.rs` |
| ph15 | `an_upload_covers_the_hours_in_which_witnessed_time_stood_still` | `client/phone/tests/phone/coverage.rs` |
| ph2 | `the_apps_own_fetch_is_kept_apart_from_the_daily_upload_and_cannot_starve_it` | `client/sdk/src/lives/runs.rs` |
| ph3 | `a_shard_stays_for_as_long_as_it_owes_verdicts` | `ops/cli/tests/nodes/removing.rs` |
| ph30 | `accounts_share_no_request_named_or_not_and_a_reinstall_still_gets_its_token` | `client/phone/tests/phone/recovery.rs` |
| ph30 | `a_409_names_the_accounts_own_request_and_no_other_even_after_a_restart` | `ops/cli/tests/commands/issuing.rs` |
| ph30 | `a_register_gives_a_hint_of_a_new_line_and_still_knows_the_request_of_an_old_one` | `services/issuer/src/run_key.rs` |
| ph31 | `a_weekly_phone_skips_no_run_for_an_update_of_the_sdk_or_for_the_apps_own_fetch` | `client/sdk/src/lives/runs.rs` |
| ph32 | `a_phone_that_is_run_once_a_day_checks_in_on_every_day_at_any_hour` | `client/sdk/src/lives/runs.rs` |
| ph33 | `a_phone_whose_clock_is_a_day_fast_rests_after_its_upload` | `client/sdk/src/lives/runs.rs` |
| ph33 | `a_phone_whose_clock_is_hours_fast_waits_for_the_ledgers_midnight_without_polling` | `client/sdk/src/lives/runs.rs` |
| ph4 | `an_upload_on_the_day_of_the_first_view_leaves_the_rows_for_the_jobs_that_it_must_skip` | `client/phone/tests/phone/metering.rs` |
| ph4 | `runs_before_consent_do_not_put_off_the_first_fetch` | `client/sdk/src/lives/runs.rs` |
| ph40 | `a_warning_that_leaves_a_filter_and_comes_back_is_not_counted_again` | `client/phone/tests/phone/actions.rs` |
| ph41 | `a_late_action_adds_nothing_to_a_rate_of_first_rows_nor_to_a_second_bucket` | `client/phone/tests/phone/actions.rs` |
| ph43 | `a_flood_of_other_events_does_not_end_the_wait_for_a_late_action` | `client/phone/tests/phone/actions.rs` |
| ph44 | `a_weekly_phone_too_gives_its_user_three_hours_to_act` | `client/phone/tests/phone/actions.rs` |
| ph45 | `the_first_upload_after_an_update_gives_the_size_of_the_old_schema` | `client/phone/tests/phone/coverage.rs` |
| ph5 | `a_phone_that_is_run_only_every_few_days_keeps_its_token_and_covers_its_days` | `client/sdk/src/lives/runs.rs` |
| ph51 | `on_a_full_disk_no_zeroed_block_loses_a_warning_however_full_the_change_log_is` | `client/phone/tests/phone/change_log.rs` |
| ph51 | `a_zeroed_block_of_the_change_log_loses_nothing` | `client/phone/tests/phone/formats.rs` |
| ph52 | `a_request_that_got_no_answer_is_sent_again_only_for_its_own_named_account` | `client/phone/tests/phone/recovery.rs` |
| ph52 | `a_request_that_was_refused_is_not_sent_for_the_next_account_named_or_not` | `client/phone/tests/phone/recovery.rs` |
| ph53 | `a_file_of_an_earlier_format_is_replaced_before_anything_is_logged_in_it` | `client/phone/tests/phone/formats.rs` |
| ph55 | `counted_warnings_make_way_for_the_names_of_20_000_fresh_ones_and_no_more` | `client/phone/tests/phone/actions.rs` |
| ph56b | `a_line_of_a_note_is_no_row_if_it_would_have_words_for_a_number` | `ops/cli/tests/commands/event_files.rs` |
| ph6 | `rows_from_before_an_update_count_only_for_the_jobs_that_the_old_app_could_answer` | `client/phone/tests/phone/events.rs` |
| ph6b | `rows_of_an_earlier_sdk_that_all_lack_a_required_column_count_for_no_job_that_reads_it` | `client/phone/tests/phone/events.rs` |
| ph7 | `a_check_in_that_comes_before_the_ledgers_midnight_is_made_again` | `client/sdk/src/lives/runs.rs` |
| ph70 | `a_token_that_the_last_release_fetched_is_recovered_though_no_hint_names_it` | `client/phone/tests/phone/recovery.rs` |
| ph70 | `a_token_that_was_fetched_before_the_app_named_its_account_is_recovered` | `client/phone/tests/phone/recovery.rs` |
| ph70 | `the_last_releases_secret_is_tried_only_for_the_runs_that_it_can_have_fetched` | `client/phone/tests/phone/recovery.rs` |
| ph72 | `with_no_home_a_folder_whose_parent_is_moved_aside_and_back_keeps_the_newer_vault` | `client/sdk/src/vault.rs` |
| ph8 | `a_second_account_on_a_device_never_sends_the_request_of_the_first` | `client/phone/tests/phone/recovery.rs` |
| ph8 | `an_issuer_that_answers_409_is_not_sent_another_accounts_request` | `client/phone/tests/phone/recovery.rs` |
| ph80 | `that_limit_holds_though_the_vault_keeps_nothing` | `client/phone/tests/phone/recovery.rs` |
| ph81, ph82 | `no_action_sends_a_warning_again_that_format_2_may_have_counted_with_another` | `client/phone/src/rows/format_2.rs` |
| ph83 | `with_no_home_no_vault_is_in_another_users_folder` | `client/sdk/src/vault.rs` |
| ph84 | `with_no_home_a_vault_that_is_lower_down_is_found_after_a_reinstall` | `client/sdk/src/vault.rs` |
| ph9 | `no_file_that_is_cut_to_nothing_withdraws_the_users_consent` | `client/sdk/src/folder/marks.rs` |
| pv1 | `an_answer_that_lacks_only_its_narrow_counts_is_shown_as_sent` | `client/sdk/src/history.rs` |
| pv2 | `a_reinstall_with_a_slow_clock_and_an_old_view_gives_no_job_a_second_budget` | `client/phone/tests/phone/recovery.rs` |
| pv3 | `a_check_in_does_not_wait_for_a_row_that_is_being_checked` | `client/sdk/src/recording/tests.rs` |
| pv5 | `a_check_in_does_not_wait_for_a_model_that_is_being_loaded` | `client/sdk/src/models.rs` |
| pv7 | `a_restore_with_a_slow_clock_and_an_old_view_gives_no_job_a_second_budget` | `client/phone/tests/phone/recovery.rs` |
| pv8 | `narrow_counts_leave_the_others_their_pace_and_are_remembered_from_the_end_of_their_release` | `lab/checker/src/holding_back.rs` |
| pv8b | `narrow_charges_from_before_an_update_are_remembered_from_the_end_of_their_release` | `client/phone/src/meter.rs` |
| r12c | `nodes_that_crash_in_a_loop_keep_no_trace_of_it_once_the_hour_is_counted` | `ops/cli/tests/accidents/bars.rs` |
| r4b | `a_node_that_was_left_out_returns_beside_a_hung_disk_and_all_goes_on` | `ops/cli/tests/accidents/bars.rs` |
| r8k | `a_disk_of_an_idle_copy_from_one_backup_loses_nothing_beside_a_disk_that_is_behind` | `ops/cli/tests/accidents/copies.rs` |
| r8k | `a_disk_of_an_idle_copy_from_one_backup_loses_nothing_beside_a_disk_that_is_behind` | `ops/cli/tests/nodes/copies.rs` |
| r8l | `a_disk_of_a_copy_that_has_run_takes_the_place_of_any_one_and_loses_nothing` | `ops/cli/tests/accidents/copies.rs` |
| r8l | `a_disk_of_a_copy_that_has_run_takes_the_place_of_any_one_and_loses_nothing` | `ops/cli/tests/nodes/copies.rs` |
| rc10 | `a_retry_gets_its_verdict_though_every_lookup_outlasts_its_round` | `services/node/src/intake/verdicts.rs` |
| rc11 | `a_lost_segment_takes_no_later_hour_though_the_proposers_clocks_are_fast` | `ops/cli/tests/nodes/losses.rs` |
| rc11, kd6 | `nothing_is_saved_in_a_lost_hour_and_the_status_fails_until_that_ends` | `ops/cli/tests/nodes/losses.rs` |
| rc12 | `a_leader_on_a_slow_line_passes_the_lead_to_a_nearer_proposer` | `services/ledger/tests/cluster/slow_lines.rs` |
| rc4 | `a_front_starts_and_serves_on_a_disk_that_hangs` | `ops/cli/tests/commands/sicknesses.rs` |
| rc50 | `a_proposer_that_stood_aside_in_a_common_outage_replaces_a_leader_that_fails_afterwards` | `services/ledger/src/election/rules/tests.rs` |
| rc52 | `nodes_that_are_added_after_a_triple_was_removed_lose_nothing` | `ops/cli/tests/nodes/removing.rs` |
| rc52 | `nor_do_those_that_are_asked_for_after_the_last_was_only_stopped` | `ops/cli/tests/nodes/removing.rs` |
| rc54 | `a_leader_that_reaches_no_keeper_stops_calling_a_witness_that_fails` | `ops/cli/tests/commands/stock_witnesses.rs` |
| rc7 | `nodes_that_are_behind_the_ledger_cost_no_receipt_however_many_come_first` | `services/front/src/dispatch/nodes.rs` |
| rc70 | `nodes_call_an_upload_saved_though_its_hour_had_a_spent_token` | `ops/cli/tests/nodes/inquiries.rs` |
| rc72 | `a_retired_jobs_later_releases_are_not_collected_before_they_are_due` | `ops/cli/tests/commands/changing.rs` |
| rc8 | `a_fence_that_two_keepers_have_forgotten_is_shown_by_one_that_clears_them` | `lab/model-check/tests/segments/stories.rs` |
| rc8 | `a_slow_sealer_cannot_use_the_promises_of_keepers_that_have_since_been_cleared` | `lab/model-check/tests/segments/stories.rs` |
| rc8 | `a_successor_extends_a_vote_that_only_the_keeper_which_cleared_two_others_remembers` | `lab/model-check/tests/segments/stories.rs` |
| rc8 | `keepers_that_restart_two_at_a_time_count_once_the_other_two_have_cleared_them` | `lab/model-check/tests/segments/stories.rs` |
| rc8 | `receipts_go_on_while_the_ledger_is_down_and_every_keeper_restarts_twice` | `ops/cli/tests/nodes/receipts.rs` |
| rs16 | `a_dead_group_takes_no_hour_that_began_after_its_drain` | `ops/cli/tests/nodes/draining.rs` |
| rs16 | `a_group_that_loses_its_disks_after_its_drain_takes_no_later_hour` | `ops/cli/tests/nodes/draining.rs` |
| rs40 | `with_tokens_a_dead_triple_that_is_hurried_out_loses_none_of_its_shards_coming_slots` | `ops/cli/tests/commands/mishaps.rs` |
| rs51 | `no_entry_gives_up_a_release_whose_numbers_are_there` | `ops/cli/tests/accidents/releases.rs` |
| s10 | `an_issuer_that_refuses_gets_three_shared_runs_at_most_and_none_if_there_are_spare_ones` | `client/sdk/src/lives/runs.rs` |
| s10 | `an_upload_never_goes_out_in_two_shared_runs` | `client/sdk/src/shared_run/tests.rs` |
| s10 | `runs_are_shared_again_once_the_upload_has_its_receipt` | `client/sdk/src/shared_run/tests.rs` |
| s10 | `the_days_only_run_checks_in_whatever_the_issuer_says` | `client/sdk/src/shared_run/tests.rs` |
| s11 | `a_warning_counts_once_whether_its_upload_or_the_receipt_was_lost` | `client/phone/tests/phone/inquiries.rs` |
| s11 | `nodes_give_verdicts_after_the_key_has_expired` | `ops/cli/tests/nodes/inquiries.rs` |
| sg1 | `a_refill_takes_the_first_batch_of_a_segment_that_has_yet_to_open` | `ops/cli/tests/nodes/refilling.rs` |
| v8 | `a_group_goes_on_by_itself_after_a_power_cut_from_which_its_leader_never_returns` | `ops/cli/tests/accidents/machines.rs` |
| v8 | `a_release_waits_if_the_absent_machine_has_the_only_copy_of_an_upload` | `ops/cli/tests/accidents/machines.rs` |
| v8 | `receipts_go_on_without_a_machine_though_the_keepers_lost_power_too_and_releases_wait_for_it` | `ops/cli/tests/accidents/machines.rs` |
| vl1 | `a_long_job_gets_a_count_of_respondents_though_the_same_one_was_retired` | `ops/cli/tests/commands/respondents.rs` |
