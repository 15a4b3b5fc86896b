#include "config/loader.hpp"

#include <gtest/gtest.h>

#include "config/mesh_key.hpp"
#include "os/temporary_directory.hpp"

namespace vento {
namespace {

class ConfigTest : public testing::Test {
 protected:
  Config load_input(const std::string& file_content, std::vector<const char*> arguments = {}) {
    const std::string path = directory.write_file("vento.toml", file_content);
    arguments.insert(arguments.begin(), {"ventod", "--config", path.c_str()});
    return load_config(parse_command_line(arguments, "0"));
  }

  std::string get_error(const std::string& file_content, std::vector<const char*> arguments) {
    try {
      load_input(file_content, std::move(arguments));
    } catch (const ConfigError& error) {
      return error.what();
    }
    return "no error";
  }

  TemporaryDirectory directory;
};

TEST_F(ConfigTest, FlagsAndKeysAreEquivalent) {
  const Config config = load_input("", {"--open",      "--state-dir",
                                        "/s",          "--socket",
                                        "/c",          "--group-sizes",
                                        "4,8",         "--lease-seconds",
                                        "20",          "--interface-cost",
                                        "eth1=99",     "--announce",
                                        "default",     "--health-check",
                                        "2001:db8::1", "--log-format",
                                        "json",        "--interface-rate",
                                        "wlan0=64",    "--interface-rate",
                                        "wlan*=256",   "eth1",
                                        "wlan*"});
  EXPECT_EQ(config, load_input(R"(
      open = true
      state-dir = "/s"
      socket = "/c"
      group-sizes = [4, 8]
      lease_seconds = 20
      interface-cost = "eth1=99"
      announce = ["::/0", "0.0.0.0/0"]
      health-check = "2001:db8::1"
      log-format = "json"
      interface-rate = ["wlan0=64", "wlan*=256"]
      interfaces = ["eth1", "wlan*"])"));
  EXPECT_EQ(config.group_sizes, (GroupSizes{4, 8, 1, 1, 1, 1}));
  EXPECT_EQ(find_interface_setting(config.interface_rates_kbit, "wlan0"), 64U);
  EXPECT_EQ(find_interface_setting(config.interface_rates_kbit, "wlan1"), 256U);
  EXPECT_EQ(find_interface_setting(config.interface_rates_kbit, "eth1"), 0U);
}

TEST_F(ConfigTest, FlagsOverrideAFileFromWindows) {
  const Config config = load_input("\xef\xbb\xbfopen = true \r\n\r\ninterfaces = ['a', 'b']\r\n", {"c"});
  EXPECT_EQ(config.interface_globs, std::vector<std::string>{"c"});
}

TEST_F(ConfigTest, ErrorsNameTheField) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"\nlease = 3", "vento.toml:2: lease: unknown key"},
      {"\n\nsocket = ", "vento.toml:3: "},
      {"lease-seconds = -1", "lease-seconds: expected an integer from 5 to 86400, got '-1'"},
      {"lease-seconds = 9.5", "lease-seconds: expected"},
      {"lease-seconds = 9\nlease_seconds = 9", "set twice"},
      {"group-sizes = [4, 257]", "group-sizes: expected an integer from 1 to 256"},
      {"group-sizes = '2,2,2,2,2,2,2'", "group-sizes: expected 1 to 6 sizes"},
      {"socket = ['a']", "socket: expected"},
      {"state-dir = ''", "state-dir: a value is empty"},
      {"location = '45.4'", "location: expected a latitude"},
      {"location = '90.00001,0'", "location: expected a latitude"},
      {"location = '45,-181'", "location: expected a latitude"},
      {"location = '45,4,9,2'", "location: expected a latitude"},
      {"interface-rate = 'eth0'", "interface-rate: expected GLOB=NUMBER"},
      {"lan-interface = 'br-lan\u00a0'", "contains a no-break space"},
      {"interfaces = ['\u200bwlan0']", "an invisible character"},
      {"announce = 'fd76:1::/32'", "announce: 'fd76:1::/32' is inside the locator"},
      {"announce = '2000::/3'", "announce: '2000::/3' is shorter than /32"},
      {"announce = '2001:db8::/31'", "is shorter than /32"},
      {"announce = '::ffff:10.0.0.0/104'", "is an IPv4-mapped prefix"},
      {"expose = 'printer'", "expose: expected an interface identifier"},
      {"accept-gateways = 'fd76::1'", "accept-gateways: expected the stable address"},
      {"accept-prefixes = '2001:db8::'", "accept-prefixes: expected 'default' or"},
      {"announce = 'fc00::/8'", "announce: 'fc00::/8' is inside"},
      {"announce = '2001:db8::1/64'", "bits set beyond its length"},
      {"health-check = '2001:db8::1'", "health-check: 2001:db8::1 is in no announced prefix"},
      {"key-file = 'k'", "open: cannot be combined with key-file"},
      {std::string(70'000, '#'), "exceeds 65536 bytes"},
      {"a = " + std::string(60'000, '['), "vento.toml:1: "},
  };
  for (const auto& [content, expected] : cases) {
    EXPECT_PRED_FORMAT2(testing::IsSubstring, expected, get_error(content, {"--open", "eth0"}));
  }
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "key-file: a mesh key is required", get_error("", {"eth0"}));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "interfaces: at least one", get_error("", {"--open"}));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "--unknown", get_error("", {"--unknown"}));
}

TEST_F(ConfigTest, ErrorsNameTheFlag) {
  const std::vector<std::pair<std::vector<const char*>, std::string>> cases{
      {{"--ope"}, "--ope: unknown flag"},
      {{"--lease=9"}, "--lease=9: unknown flag"},
      {{"eth0", "-x"}, "-x: unknown flag"},
      {{"--interfaces", "eth0"}, "--interfaces: unknown flag"},
      {{"eth0", "--socket"}, "--socket: the value is missing"},
      {{"--socket=", "eth0"}, "socket: a value is empty"},
      {{"--socket", "a", "--socket=b"}, "--socket: set twice"},
      {{"--open=maybe"}, "--open: expected true or false, got 'maybe'"},
  };
  for (const auto& [arguments, expected] : cases)
    EXPECT_PRED_FORMAT2(testing::IsSubstring, expected, get_error("", arguments));
}

TEST_F(ConfigTest, FlagsAndInterfacesComeInAnyOrder) {
  const Config config = load_input("", {"a", "--location", "-4,3", "b", "--open=Yes", "--", "--c"});
  EXPECT_EQ(config.interface_globs, (std::vector<std::string>{"a", "b", "--c"}));
  EXPECT_EQ(config.location, load_input("location = ' -4 , +3 '", {"--open", "a"}).location);
}

TEST_F(ConfigTest, WarnsOfAPublicKeyFileAndOfALanOnAMeshInterface) {
  const std::string key_path = directory.write_file("mesh.key", generate_mesh_key());
  Config config = load_input("lan-interface = 'eth0'", {"--key-file", key_path.c_str(), "wlan*"});
  std::filesystem::permissions(key_path, std::filesystem::perms{0640});
  EXPECT_TRUE(list_config_warnings(config).empty());
  std::filesystem::permissions(key_path, std::filesystem::perms{0644});
  config.interface_globs.emplace_back("eth*");
  EXPECT_TRUE(list_config_warnings(config).at(0).starts_with("key-file: all users"));
  EXPECT_TRUE(list_config_warnings(config).at(1).starts_with("lan-interface: eth0"));
}

TEST(MeshKey, IgnoresCommentsAndWhiteSpace) {
  const std::string first = generate_mesh_key();
  const std::string second = generate_mesh_key();
  const auto keys = parse_mesh_keys(first + "\n" + second, "");
  ASSERT_EQ(keys.size(), 2U);
  EXPECT_NE(keys[0], keys[1]);
  EXPECT_EQ(parse_mesh_keys("\xef\xbb\xbf" + first + " \r\n\r\n# old\r\n\t" + second + "\r\n", ""), keys);
  for (const std::string& text : {std::string(), first.substr(4), first + "x", "AAAA" + first}) {
    EXPECT_THROW(parse_mesh_keys(text, ""), ConfigError) << text;
  }
}

TEST_F(ConfigTest, EmptyGroupSizesAreTheDefault) {
  EXPECT_EQ(load_input("group-sizes = []", {"--open", "eth0"}).group_sizes, kDefaultGroupSizes);
}

TEST_F(ConfigTest, SpacesSeparateTheElementsOfAList) {
  const Config config = load_input("interfaces = 'a  b, c'\ninterface-rate = 'a=128 b=64'", {"--open"});
  EXPECT_EQ(config.interface_globs, (std::vector<std::string>{"a", "b", "c"}));
  EXPECT_EQ(config.interface_rates_kbit.size(), 2U);
  for (const char* text :
       {"interface-rate = 'a =256'", "lan-interface = 'br-lan '", "interface-cost = 'a\tb=1'"})
    EXPECT_THROW(load_input(text, {"--open", "eth0"}), ConfigError) << text;
}

TEST_F(ConfigTest, RefusesALanInterfaceThatNoDeviceCanHave) {
  for (const char* name : {"all", "default", ".", "..", "lo/../all", "eth0:1"})
    EXPECT_THROW(load_input("", {"--lan-interface", name, "--open", "eth0"}), ConfigError) << name;
  EXPECT_EQ(load_input("lan-interface = 'eth1.2'", {"--open", "eth0"}).lan_interface, "eth1.2");
}

TEST_F(ConfigTest, SwitchWithTheValueFalseReplacesThatOfTheFile) {
  EXPECT_TRUE(load_input("no-stable-address = true", {"--no-stable-address=false", "--open", "eth0"})
                  .has_stable_address);
  EXPECT_THROW(load_input("open = true", {"--open=false", "eth0"}), ConfigError);
}

}  // namespace
}  // namespace vento
