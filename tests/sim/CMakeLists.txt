set_property(DIRECTORY PROPERTY LABELS untimed) # See scripts/common.sh.
find_package(CLI11 REQUIRED)

file(GLOB world CONFIGURE_DEPENDS *.cpp)
list(FILTER world EXCLUDE REGEX "(/main|_test)\\.cpp$")
add_library(trainline_sim STATIC ${world})
target_include_directories(trainline_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(trainline_sim PUBLIC trainline_frontend trainline_builder trainline_storage
                                           trainline_control trainline_supplier)

add_library(sim_main OBJECT main.cpp)
target_link_libraries(sim_main PUBLIC trainline_sim CLI11::CLI11)
add_executable(simulate)
target_link_libraries(simulate PRIVATE sim_main)
add_subdirectory(full_hall)

file(GLOB scripts CONFIGURE_DEPENDS *_test.cpp)
add_executable(test_sim ${scripts})
target_link_libraries(test_sim PRIVATE trainline_sim trainline_client GTest::gmock GTest::gtest_main)
gtest_discover_tests(test_sim DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)

foreach(first RANGE 1 3000 100)
  math(EXPR last "${first} + 99")
  add_test(NAME Simulate.Seeds${first}To${last} COMMAND simulate --seeds ${first}..${last})
endforeach()
add_test(NAME Simulate.Outages COMMAND simulate --outages --seeds 1..200 --jobs 4)
foreach(first RANGE 1 1000 250)
  math(EXPR last "${first} + 249")
  add_test(NAME Simulate.Triggers${first}To${last} COMMAND simulate --triggers --seeds ${first}..${last})
endforeach()
add_test(NAME Simulate.RestartAsIdsJumpBack COMMAND simulate --triggers --seeds 356618)
add_test(NAME Simulate.ClockRestartsInAPause COMMAND simulate --triggers --seeds 364577)
add_test(NAME Simulate.Machines COMMAND simulate --machines --seeds 1..100 --jobs 4)
add_test(NAME Simulate.DrainWithForgottenConstants COMMAND simulate --machines --seeds 112339)
add_test(NAME Simulate.OutageWithAnEmptyDriveLost COMMAND simulate --machines --seeds 544412)
add_test(NAME Simulate.DiskFailsBelowTheFloor COMMAND simulate --machines --seeds 530172)
add_test(NAME Simulate.CutBelowTheFloor COMMAND simulate --machines --seeds 590448)
add_test(NAME Simulate.Sources COMMAND simulate --sources --seeds 1..200 --jobs 4)
add_test(NAME Simulate.Blocks COMMAND simulate --blocks --seeds 1..60)
add_test(NAME Simulate.BlocksWithTriggers COMMAND simulate --blocks --triggers --seeds 1..100)
add_test(NAME Simulate.BlocksWithOutages COMMAND simulate --blocks --outages --seeds 1..20)
add_test(NAME Simulate.BlocksWithMachines COMMAND simulate --blocks --machines --seeds 1..20)
add_test(NAME Simulate.BlocksWithSources COMMAND simulate --blocks --sources --seeds 1..20)
add_test(NAME Simulate.Queues COMMAND simulate --queues --seeds 1..40)
# Under sanitizers these take minutes, so they begin first.
set_tests_properties(Simulate.Sources Simulate.Outages Simulate.Machines Simulate.Triggers1To250
                     Simulate.Triggers251To500 Simulate.Triggers501To750 Simulate.Triggers751To1000
                     Simulate.Blocks Simulate.BlocksWithTriggers PROPERTIES COST 1000)

# Builds the simulator with one line changed in a copy of a production file, whose object takes the
# place of the library's.
function(plant name source right wrong)
  set(planted ${CMAKE_CURRENT_BINARY_DIR}/planted/${name}.cpp)
  set(script ${CMAKE_CURRENT_SOURCE_DIR}/plant.cmake)
  add_custom_command(
    OUTPUT ${planted}
    COMMAND ${CMAKE_COMMAND} -DSOURCE=${PROJECT_SOURCE_DIR}/src/${source} -DOUTPUT=${planted}
            -DRIGHT=${right} -DWRONG=${wrong} -P ${script}
    DEPENDS ${PROJECT_SOURCE_DIR}/src/${source} ${script}
    VERBATIM)
  add_executable(planted_${name} ${planted})
  target_compile_options(planted_${name} PRIVATE -w)
  target_link_libraries(planted_${name} PRIVATE sim_main)
  set_target_properties(planted_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/planted)
endfunction()

# Blocks seldom overlap. Here each that a front-end cuts has a rival, made of one of its trains.
set(rival "TrainKey{first.run, first.train + raw(first.train) / 8 % block_of(first, last).count * step, 1}")
plant(rival_blocks recording/frontend/dispatch/block_cutter.cpp
  "cuts.push_back(block_of(first, last))"
  "first == last || buffer_.find(${rival}) ? void() : cuts.push_back(${rival}), cuts.push_back(block_of(first, last))")
add_test(NAME Simulate.Catches.NothingIfBlocksOverlap
         COMMAND planted_rival_blocks --blocks --outages --seeds 1..30)

# Tests that some seed then fails with `symptom`. Further arguments go to the simulator.
function(plant_bug name source right wrong symptom)
  plant(${name} ${source} "${right}" "${wrong}")
  add_test(NAME Simulate.Catches.${name}
           COMMAND planted_${name} --seeds 1..20000 --jobs 4 --most-failures 1 --symptom ${symptom}
                   ${ARGN})
  set_tests_properties(Simulate.Catches.${name} PROPERTIES
                       PASS_REGULAR_EXPRESSION "FAILED: [^\n]*${symptom}")
endfunction()

plant_bug(ack_before_fsync recording/storage/storage.cpp
  "spare_.note_beam("
  "host_.send(builder, PieceAck{key, true}), spare_.note_beam("
  "called saved, but not durable")
plant_bug(ack_of_failed_fsync recording/storage/storage.cpp
  "PieceAck{key, fsynced}"
  "PieceAck{key, true}"
  "called saved, but not durable")
plant_bug(early_release recording/frontend/frontend.cpp
  "dispatcher_.on_pull(builder, *fragment,"
  "pull.offset + sent == stream.size() ? buffer_.drop(pull.key, Reason::no_builder) : dispatcher_.on_pull(builder, *fragment,"
  "one fault cost too much")
plant_bug(no_compare_and_swap recording/catalog/rules/verdicts.cpp
  "run->closed_in(verdict.train_key(run->id))"
  "{}"
  "has a second verdict")
plant_bug(delete_before_add recording/storage/range_giving_up.cpp
  "extras_can_go_ = is_settled_ && is_promised"
  "extras_can_go_ = true"
  "no longer durable")
plant_bug(withdraw_on_the_catalogs_word recording/storage/range_giving_up.cpp
  "extras_can_go_ = is_settled_ && is_promised"
  "extras_can_go_ = is_settled_"
  "no longer durable")
plant_bug(gaps_without_a_note recording/storage/range_sealing.cpp
  "may_leave_gaps = is_loss_recorded()"
  "may_leave_gaps = true"
  "lacks a saved train")
plant_bug(adopt_without_redundancy recording/catalog/layout.cpp
  "protection.losses_survived(kind, pieces, present.size())"
  "(pieces.size() < present.size() ? -1 : 8 + protection.losses_survived(kind, pieces, 1))"
  "called saved, but not durable")
plant_bug(leaked_reservation recording/builder/open_attempts.cpp
  "list(train, all_.at(train), {})"
  "list(train, all_.at(train), {.reserved = all_.at(train).listing.reserved})"
  "no progress after healing")
plant_bug(deaf_to_witnesses recording/control/log/witnesses.cpp
  "position.hall != hall ||"
  "hall == catalog.hall() ||"
  "though a node knew of")
plant_bug(displaced_parity_beside_its_module recording/catalog/layout.cpp
  "loads.give_to_lightest(raw(train), takers, most)"
  "wanted.modules.front()"
  "durable")
plant_bug(blame_the_detector recording/frontend/dispatch/fragment_buffer.cpp
  "builders_unreachable : Reason::no_builder"
  "builders_unreachable : Reason::bad_readout"
  "untrue cause")
plant_bug(keep_the_blanks recording/builder/selection.cpp
  "tuning_in_doubt : blank"
  "tuning_in_doubt : tuning_in_doubt"
  "keeps all frames")
plant_bug(modules_keep_different_frames recording/builder/assembly.cpp
  "positions.push_back(at)"
  "module == 1 && at == 0 ? void() : positions.push_back(at)"
  "has a wrong number of frames")
plant_bug(lose_for_a_timer recording/control/runs/sweeper.cpp
  "!gives_up || !is_salvage_overdue({run.id, orphan.train})"
  "host_.now() - orphaned_.at({run.id, orphan.train}) < config_.recovery.patience"
  "lacks only parity")
plant_bug(save_without_constants recording/control/runs/constants_reach.cpp
  "run.settings.processing == Processing::raw ||"
  "true ||"
  "constants are below the floor" --storms)
# As in release 0.2.0.
plant_bug(discard_past_the_end recording/storage/retention.cpp
  "return run->deleted &&"
  "return is_past_the_end(catalog, range) || run->deleted &&"
  "with no keep promise" --outages)
plant_bug(drop_lost_trains recording/storage/retention.cpp
  "may_be_wanted ?"
  "run.verdict_of(key.train, ledger) && run.verdict_of(key.train, ledger)->saved() && may_be_wanted ?"
  "with no keep promise" --outages)
plant_bug(lose_on_any_nodes_word recording/control/runs/storage_word.cpp
  "<= protection.floor.any"
  "<= 99"
  "the catalog does not say so" --outages)
plant_bug(confirm_on_one_copy recording/control/log/quorum.cpp
  "most_lost + 1"
  "1U"
  "without what was confirmed" --outages)
plant_bug(restore_from_any_two recording/control/log/quorum.cpp
  "std::max(all - std::min(all, most_lost), all / 2 + 1)"
  "2U"
  "without what was confirmed" --outages)
plant_bug(use_a_folder_that_is_written_off recording/storage/catalog_guard.cpp
  "(copy_.exists() ||"
  "false && (copy_.exists() ||"
  "was written off" --outages)
plant_bug(free_what_is_not_archived recording/catalog/exports.cpp
  "!done.listed ||"
  ""
  "no longer durable")
plant_bug(unchecked_timestamps recording/builder/step_proof.cpp
  "have_clocks && follow_clocks(leg)"
  "false && follow_clocks(leg)"
  "mixes triggers" --triggers)
plant_bug(any_witness recording/builder/step_proof.cpp
  "value_or(margin_at(leg))"
  "value_or(5ms)"
  "mixes triggers" --triggers)
plant_bug(forgotten_slip recording/builder/block_step.cpp
  "!evidence.is_new || known"
  "true || known"
  "mixes triggers" --triggers)
plant_bug(time_of_arrival recording/frontend/readout/step_record.cpp
  "time_of(entry.triggered, *stamp)"
  "sighting.arrived"
  "has a wrong time" --triggers)
plant_bug(held_train_called_missing recording/control/runs/suppliers.cpp
  "if (!is_held) orphans.push_back({train, reason})"
  "orphans.push_back({train, Reason::not_sent})"
  "was handed in in time" --sources)
plant_bug(summaries_of_two_tunings recording/builder/assembly.cpp
  "return summary.basis =="
  "return summary.basis.has_value() || summary.basis =="
  "lit pixels that its tuning does not give")
plant_bug(dropped_gap recording/builder/missing_trains.cpp
  "all_.push_back({gap.trains,"
  "if (gap.trains.offset == 0) all_.push_back({gap.trains,"
  "a wrong number of frames" --blocks --triggers)
plant_bug(slip_inside_a_block recording/builder/block_step.cpp
  "StepCheck found ="
  "StepCheck found = offset != 0 ? StepCheck{evidence.begin()->second.triggered_at, TimeQuality::doubtful, outcome.trains[offset].modules} :"
  "mixes triggers" --blocks --triggers)
plant_bug(untrimmed_block recording/catalog/rules/verdicts.cpp
  "run->closed_in(verdict.train_key(run->id))"
  "run->closed_in({run->id, verdict.train, run->has_verdict(verdict.train) || run->last_of(verdict) > run->last.value_or(kNoHorizon) ? verdict.block.count : 0})"
  "has a second verdict" --blocks --storms)
plant_bug(gap_read_a_train_late recording/catalog/ledger_row.cpp
  "!gap.trains.contains(row.offset)"
  "!gap.trains.contains(row.offset) || row.offset == gap.trains.offset + 1"
  "other rows than its verdict says" --blocks --triggers)
plant_bug(adoption_without_gaps recording/protocol/survey/found_block.cpp
  "!(gap.modules & own).empty()"
  "false"
  "a wrong number of frames" --blocks --outages)
