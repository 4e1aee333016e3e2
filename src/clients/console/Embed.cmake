# Writes OUTPUT, a source file that defines assets() with every file under FOLDER.
file(GLOB_RECURSE names RELATIVE ${FOLDER} ${FOLDER}/*)
foreach(name IN LISTS names)
  file(READ ${FOLDER}/${name} hex HEX)
  string(REGEX REPLACE ".." "\\\\x\\0" escaped "${hex}")
  string(APPEND entries "    {\"/${name}\", \"${escaped}\"sv},\n")
endforeach()
file(WRITE ${OUTPUT} "#include \"console/assets.h\"
using namespace std::string_view_literals;
const trainline::console::Assets& trainline::console::assets() {
  static const Assets kAssets{\n${entries}  };
  return kAssets;
}
")
