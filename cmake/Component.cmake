add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
add_custom_target(unit_tests)

# Adds every folder under `parent` that has a CMakeLists.txt.
function(trainline_add_folders parent)
  file(GLOB lists CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    get_filename_component(folder ${list} DIRECTORY)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Makes the library trainline_NAME from the sources under this folder, linked to the other arguments,
# and the test program test_NAME from tests/unit/NAME.
function(trainline_component name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h)
  add_library(trainline_${name} STATIC ${sources})
  set_target_properties(trainline_${name} PROPERTIES LINKER_LANGUAGE CXX)
  # So a folder sees the headers of its own layer, and of the layers that it links to.
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH layer)
  target_include_directories(trainline_${name} PUBLIC ${layer})
  target_link_libraries(trainline_${name} PUBLIC ${ARGN})

  file(GLOB tests CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${name}/*.cpp)
  if(TRAINLINE_TESTS AND tests)
    add_executable(test_${name} ${tests})
    target_link_libraries(test_${name} PRIVATE trainline_${name} GTest::gmock GTest::gtest_main)
    add_dependencies(unit_tests test_${name})
    gtest_discover_tests(test_${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
  endif()
endfunction()
