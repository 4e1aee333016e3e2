set_property(DIRECTORY PROPERTY LABELS untimed) # See scripts/common.sh.

add_library(disk_sim_main OBJECT main.cpp)
target_link_libraries(disk_sim_main PUBLIC trainline_disks)
add_executable(simulate_disks)
target_link_libraries(simulate_disks PRIVATE disk_sim_main)
add_dependencies(unit_tests simulate_disks)
add_test(NAME SimulateDisks.Seeds COMMAND simulate_disks)

# As plant_bug in tests/sim.
function(plant_disk_bug name right wrong symptom)
  set(source ${PROJECT_SOURCE_DIR}/src/drivers/disks/disk_owners.cpp)
  set(planted ${CMAKE_CURRENT_BINARY_DIR}/planted/${name}.cpp)
  add_custom_command(
    OUTPUT ${planted}
    COMMAND ${CMAKE_COMMAND} -DSOURCE=${source} -DOUTPUT=${planted} -DRIGHT=${right}
            -DWRONG=${wrong} -P ${PROJECT_SOURCE_DIR}/tests/sim/plant.cmake
    DEPENDS ${source}
    VERBATIM)
  add_executable(planted_${name} ${planted})
  target_compile_options(planted_${name} PRIVATE -w)
  target_link_libraries(planted_${name} PRIVATE disk_sim_main)
  set_target_properties(planted_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/planted)
  add_dependencies(unit_tests planted_${name})
  add_test(NAME SimulateDisks.Catches.${name} COMMAND planted_${name})
  set_tests_properties(SimulateDisks.Catches.${name} PROPERTIES
                       PASS_REGULAR_EXPRESSION "FAILED: ${symptom}")
endfunction()

plant_disk_bug(stray_removed_at_once "if (!copy) return false" "if (!copy) continue"
  "losing 1 disks")
plant_disk_bug(only_own_disk_cleared "relied_on.push_back(*copy)" "continue" "losing [1-3] disks")
plant_disk_bug(open_copy_counted " && copy->second" " " "losing [1-3] disks")
plant_disk_bug(no_disk_is_vacant "return !is_clear(disk) &&" "return false &&"
  "losing [1-3] disks")
plant_disk_bug(futile_wait "return own_disks(node)" "return places"
  "a node can never take its share")
plant_disk_bug(keepers_disk_taken "return !keepers.contains(file.first)" "return true"
  "losing [1-3] disks")
