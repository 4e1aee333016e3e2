find_package(benchmark REQUIRED)

add_executable(bench_codec codec_bench.cpp library_encoder.cpp)
target_link_libraries(bench_codec PRIVATE trainline_processing trainline_sources
                                          benchmark::benchmark)

add_executable(bench_chunks measured_bench.cpp)
target_link_libraries(bench_chunks PRIVATE trainline_processing)
