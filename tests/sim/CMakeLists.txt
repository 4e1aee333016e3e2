find_package(CLI11 REQUIRED)

file(GLOB world CONFIGURE_DEPENDS *.cpp)
list(FILTER world EXCLUDE REGEX "(/main|_test)\\.cpp$")
add_library(trainline_sim STATIC ${world})
target_include_directories(trainline_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(trainline_sim PUBLIC trainline_frontend trainline_builder trainline_storage
                                           trainline_control)

add_library(sim_main OBJECT main.cpp)
target_link_libraries(sim_main PUBLIC trainline_sim CLI11::CLI11)
add_executable(simulate)
target_link_libraries(simulate PRIVATE sim_main)

file(GLOB scripts CONFIGURE_DEPENDS *_test.cpp)
add_executable(test_sim ${scripts})
target_link_libraries(test_sim PRIVATE trainline_sim GTest::gmock GTest::gtest_main)
gtest_discover_tests(test_sim DISCOVERY_MODE PRE_TEST)

foreach(first RANGE 1 3000 500)
  math(EXPR last "${first} + 499")
  add_test(NAME Simulate.Seeds${first}To${last} COMMAND simulate --seeds ${first}..${last})
endforeach()
