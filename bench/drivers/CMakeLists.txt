find_package(CLI11 REQUIRED)

add_executable(bench_links links.cpp)
target_link_libraries(bench_links PRIVATE trainline_net CLI11::CLI11)

add_executable(bench_etcd etcd.cpp)
target_link_libraries(bench_etcd PRIVATE trainline_etcd CLI11::CLI11)
