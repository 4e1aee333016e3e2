find_package(CLI11 REQUIRED)
add_executable(bench_device_load main.cpp)
target_link_libraries(bench_device_load PRIVATE trainline_device_client CLI11::CLI11)
