trainline_component(launch trainline_builder trainline_client trainline_device_recorder trainline_device_server trainline_control trainline_etcd
                    trainline_disks trainline_files trainline_frontend trainline_metrics trainline_net trainline_sources
                    trainline_stages trainline_storage trainline_source_plugin trainline_udp trainline_dectris)
set_source_files_properties(upkeep.cpp PROPERTIES COMPILE_DEFINITIONS
                            TRAINLINE_VERSION="${PROJECT_VERSION}")
