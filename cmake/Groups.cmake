# Most of a file's time goes to the headers that it shares with its neighbours. So the sanitizers,
# the fuzzers and clang-tidy take a target's files in groups. The program itself is built file by
# file, since a group hides missing includes (journal/repeatable-ci.md).
option(TRAINLINE_GROUPS "Compile sources in groups, which takes a third of the time" OFF)

# Planted bugs take the place of some objects, and some system headers contradict each other.
set(TRAINLINE_ALONE "/(disk_owners|settings/setting|settings/freshness|net/tcp_info)[.]cpp$")

function(trainline_group_sources folder)
  get_property(targets DIRECTORY ${folder} PROPERTY BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS targets)
    get_property(sources TARGET ${target} PROPERTY SOURCES)
    list(FILTER sources INCLUDE REGEX "[.]cpp$")
    list(FILTER sources EXCLUDE REGEX ${TRAINLINE_ALONE})
    list(TRANSFORM sources PREPEND ${folder}/ REGEX "^[^/]")
    list(LENGTH sources count)
    if(count LESS 2)
      continue()
    endif()
    execute_process(COMMAND /usr/bin/python3 ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/group_sources.py ${sources}
                    OUTPUT_VARIABLE groups COMMAND_ERROR_IS_FATAL ANY)
    string(REGEX MATCHALL "[^\n]*[|][^\n]*" groups "${groups}")
    foreach(group IN LISTS groups)
      string(REPLACE "|" ";" files "${group}")
      list(GET files 0 first)
      cmake_path(RELATIVE_PATH first BASE_DIRECTORY ${PROJECT_SOURCE_DIR})
      string(MAKE_C_IDENTIFIER ${first} name)
      set_source_files_properties(${files} TARGET_DIRECTORY ${target} PROPERTIES UNITY_GROUP ${name})
    endforeach()
    set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
  endforeach()
  get_property(folders DIRECTORY ${folder} PROPERTY SUBDIRECTORIES)
  foreach(each IN LISTS folders)
    trainline_group_sources(${each})
  endforeach()
endfunction()
