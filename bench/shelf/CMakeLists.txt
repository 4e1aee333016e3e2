add_executable(bench_shelf main.cpp)
target_link_libraries(bench_shelf PRIVATE trainline_files)
