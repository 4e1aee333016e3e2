trainline_component(launch trainline_client trainline_net)
foreach(component builder control etcd files frontend sources storage)
  target_link_libraries(trainline_launch PUBLIC $<TARGET_NAME_IF_EXISTS:trainline_${component}>)
endforeach()
