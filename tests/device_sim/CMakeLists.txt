set_property(DIRECTORY PROPERTY LABELS untimed) # See scripts/common.sh.
add_executable(test_device_sim streams_test.cpp commands_test.cpp order_test.cpp)
target_link_libraries(test_device_sim PRIVATE trainline_device_client trainline_device_server
                                              GTest::gtest_main)
gtest_discover_tests(test_device_sim DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
