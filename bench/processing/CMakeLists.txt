find_package(benchmark REQUIRED)

add_executable(bench_processing processing_bench.cpp)
target_link_libraries(bench_processing PRIVATE trainline_processing trainline_sources
                                               benchmark::benchmark)

add_executable(bench_spots spots_bench.cpp)
target_link_libraries(bench_spots PRIVATE trainline_processing)

add_executable(bench_integration integration_bench.cpp)
target_link_libraries(bench_integration PRIVATE trainline_processing)

add_executable(bench_stages stages_bench.cpp)
target_link_libraries(bench_stages PRIVATE trainline_processing benchmark::benchmark)

add_executable(bench_measured measured_bench.cpp)
target_link_libraries(bench_measured PRIVATE trainline_processing)
