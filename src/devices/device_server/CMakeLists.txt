find_package(SQLite3 REQUIRED)
trainline_component(device_server trainline_device_bus trainline_device_classes trainline_etcd trainline_live SQLite::SQLite3
                    ${CMAKE_DL_LIBS})
