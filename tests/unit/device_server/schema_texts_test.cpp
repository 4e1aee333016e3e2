#include <gtest/gtest.h>

#include "device_server/groups.h"

namespace trainline::devices {
namespace {

TEST(SchemaTexts, ThoseOfASourceFileInLatin1BecomeUtf8) {
  const Property property{.name = "x", .unit = "\xB5m", .help = "In µm"};
  Classes classes;
  classes.emplace("old", [&](Options&) {
    return Blueprint{{"90\xB0", {property}, {{"go", {property}, {}, "By 1\xB0"}}}, {}};
  });
  const Schema schema = load_group(Config{}, {"D", "old", 1, "{}"}, classes).blueprint.schema;
  EXPECT_EQ(schema.help, "90°");
  EXPECT_EQ(schema.properties[0].unit, "µm");
  EXPECT_EQ(schema.properties[0].help, "In µm");
  EXPECT_EQ(schema.commands[0].help, "By 1°");
  EXPECT_EQ(schema.commands[0].arguments[0].unit, "µm");
}

}  // namespace
}  // namespace trainline::devices
