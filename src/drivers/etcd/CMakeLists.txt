trainline_component(etcd trainline_control trainline_http trainline_net)

if(TARGET test_etcd)
  target_compile_definitions(test_etcd PRIVATE ETCD_PROGRAM="${PROJECT_SOURCE_DIR}/build/libexec/etcd")
endif()
