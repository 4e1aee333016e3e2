find_package(benchmark REQUIRED)

add_executable(bench_codec codec_bench.cpp library_encoder.cpp)
target_link_libraries(bench_codec PRIVATE trainline_processing trainline_sources
                                          benchmark::benchmark)
