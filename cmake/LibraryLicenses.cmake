# Copies Debian's copyright file for each library that the archive carries.
set(prefix $ENV{DESTDIR}${CMAKE_INSTALL_PREFIX})
file(GLOB libraries RELATIVE ${prefix}/lib ${prefix}/lib/*.so*)
file(MAKE_DIRECTORY ${prefix}/share/doc/trainline/licenses)
foreach(library IN LISTS libraries)
  execute_process(COMMAND dpkg-query --search "*/${library}" OUTPUT_VARIABLE owner
                  COMMAND_ERROR_IS_FATAL ANY)
  string(REGEX MATCH "^[^:]+" package "${owner}")
  # Slim container images leave out documentation.
  if(EXISTS /usr/share/doc/${package}/copyright)
    file(COPY_FILE /usr/share/doc/${package}/copyright
         ${prefix}/share/doc/trainline/licenses/${package})
  else()
    message(WARNING "The archive lacks the licence of ${package}, which is not on this machine.")
  endif()
endforeach()
