# Sanitizers add blocks of their own.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize=")
  return()
endif()
set_property(DIRECTORY PROPERTY LABELS untimed) # See scripts/common.sh.

# Builds the parts that keep something for each train or peer again, so that they count their basic
# blocks. These objects take the place of the libraries'.
set(counted
    builder/admission builder/attempt_claims builder/attempt_intake builder/attempt_verdict
    builder/attempt builder/builder builder/open_attempts control/hall_view
    control/runs/storage_word delivery/delivery delivery/storage_timer
    frontend/dispatch/answers frontend/dispatch/builder_search frontend/dispatch/chooser
    frontend/dispatch/claim_book frontend/dispatch/outlook
    frontend/dispatch/dispatcher frontend/dispatch/fragment_buffer frontend/dispatch/fragment_index
    frontend/dispatch/block_cutter frontend/dispatch/quote_board frontend/frontend
    protocol/mirror/verdict_queue protocol/transfer/piece_receiver protocol/transfer/piece_sender
    storage/piece_store supplier/reception supplier/supplier)
list(TRANSFORM counted REPLACE "(.+)" "${PROJECT_SOURCE_DIR}/src/recording/\\1.cpp")
add_library(sim_counted OBJECT ${counted})
target_compile_options(sim_counted PRIVATE -w -O1 -fsanitize-coverage=trace-pc)
target_link_libraries(sim_counted PUBLIC trainline_sim)
set_target_properties(sim_counted PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

add_executable(test_work backlog_test.cpp blocks.cpp overload_test.cpp processors.cpp work_test.cpp)
target_link_libraries(test_work PRIVATE sim_counted GTest::gmock GTest::gtest_main)
gtest_discover_tests(test_work DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
