set_property(DIRECTORY PROPERTY LABELS untimed) # See scripts/common.sh.
add_library(settings_sim OBJECT settings_test.cpp)
target_link_libraries(settings_sim PUBLIC trainline_device_server GTest::gtest_main)

add_executable(test_device_sim streams_test.cpp commands_test.cpp order_test.cpp)
target_link_libraries(test_device_sim PRIVATE trainline_device_client settings_sim)
gtest_discover_tests(test_device_sim DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)

# As in tests/sim, for a file of device_server/settings.
function(plant_settings_bug name file right wrong symptom)
  set(source ${PROJECT_SOURCE_DIR}/src/devices/device_server/settings/${file})
  set(planted ${CMAKE_CURRENT_BINARY_DIR}/planted/${name}.cpp)
  set(script ${PROJECT_SOURCE_DIR}/tests/sim/plant.cmake)
  add_custom_command(
    OUTPUT ${planted}
    COMMAND ${CMAKE_COMMAND} -DSOURCE=${source} -DOUTPUT=${planted} -DRIGHT=${right}
            -DWRONG=${wrong} -P ${script}
    DEPENDS ${source} ${script}
    VERBATIM)
  add_executable(planted_${name} ${planted})
  target_compile_options(planted_${name} PRIVATE -w)
  target_link_libraries(planted_${name} PRIVATE settings_sim)
  set_target_properties(planted_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/planted)
  add_dependencies(test_device_sim planted_${name})
  add_test(NAME Settings.Catches.${name} COMMAND planted_${name} --gtest_filter=*NobodyAskedFor)
  set_tests_properties(Settings.Catches.${name} PROPERTIES PASS_REGULAR_EXPRESSION ${symptom})
endfunction()

plant_settings_bug(goal_taken_for_a_step setting.cpp
  "std::ranges::count(goals_, value) != 0" "false" "nobody asked for")
plant_settings_bug(ramp_down_taken_back setting.cpp
  "may_go_back ?" "true ?" "away from zero")
plant_settings_bug(last_step_believed setting.cpp
  "return may_go_on" "return false" "away from zero")
# As in release 0.4.0.
plant_settings_bug(old_copy_believed freshness.cpp
  "disk.round < copy.round" "false" "nobody asked for|away from zero")
plant_settings_bug(stalled_disk_believed freshness.cpp
  "disk.change < copy.change" "false" "nobody asked for")
