# Packages the static programs that `make router-build` writes. See docs/install.md.
include $(TOPDIR)/rules.mk

# The feed reaches this directory through a symbolic link.
VENTO_ROOT := $(realpath $(CURDIR)/../../..)

PKG_NAME := vento
PKG_VERSION := $(shell awk '/^project.vento VERSION/ { print $$3 }' $(VENTO_ROOT)/CMakeLists.txt)
PKG_RELEASE := 1
PKG_FILE_DEPENDS := $(VENTO_ROOT)/build/dist/$(ARCH)

include $(INCLUDE_DIR)/package.mk

# Stable addresses need lightweight tunnels, for which OpenWrt has no other option than that of segment routing.
define Package/vento
  SECTION := net
  CATEGORY := Network
  SUBMENU := Routing and Redirection
  TITLE := Hierarchical mesh addressing and routing daemon
  DEPENDS := @IPV6 @(mips||mipsel||arm_v7||aarch64) +@KERNEL_IPV6_SEG6_LWTUNNEL \
    +kmod-nf-conntrack-netlink +kmod-nft-core +kmod-nft-fib +kmod-nft-nat +kmod-tun +kmod-vxlan
endef

define Package/vento/description
  Vento gives the routers of an IPv6 mesh unique addresses and routes without any central server.
endef

define Package/vento/conffiles
/etc/config/vento
/etc/vento/
endef

define Build/Compile
	$(CP) $(addprefix $(VENTO_ROOT)/build/dist/$(ARCH)/,ventod ventoctl) $(PKG_BUILD_DIR)/
endef

define Package/vento/install
	$(INSTALL_DIR) $(1)/usr/sbin $(1)/etc/config $(1)/etc/init.d $(1)/etc/sysctl.d $(1)/etc/vento $(1)/usr/libexec/vento
	chmod 0700 $(1)/etc/vento
	$(INSTALL_BIN) $(PKG_BUILD_DIR)/ventod $(PKG_BUILD_DIR)/ventoctl $(1)/usr/sbin/
	$(INSTALL_BIN) ./files/vento.init $(1)/etc/init.d/vento
	$(INSTALL_CONF) ./files/vento.config $(1)/etc/config/vento
	$(INSTALL_DATA) ./files/vento.sysctl $(1)/etc/sysctl.d/20-vento.conf
	$(INSTALL_BIN) ./files/configure-system $(1)/usr/libexec/vento/
endef

define Package/vento/prerm
#!/bin/sh
[ -n "$${IPKG_INSTROOT}" ] || [ "$${PKG_UPGRADE}" = 1 ] || /usr/libexec/vento/configure-system remove
endef

$(eval $(call BuildPackage,vento))
