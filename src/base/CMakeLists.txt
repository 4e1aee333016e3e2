trainline_component(base Boost::headers fmt::fmt spdlog::spdlog nlohmann_json::nlohmann_json
                    PkgConfig::isal Threads::Threads)
