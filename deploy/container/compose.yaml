# Three nodes on one machine, for a trial. See docs/deployment.md.
name: shiftkv

x-image: &image
  build: {context: ../.., dockerfile: deploy/container/Containerfile}

x-node: &node
  <<: *image
  depends_on:
    init: {condition: service_completed_successfully}
  mem_limit: 512m
  stop_grace_period: 20s
  ulimits: {nofile: 65536}

services:
  init:
    <<: *image
    # Root owns a volume that is first mounted at a path that the image lacks.
    user: root
    network_mode: none
    entrypoint: [sh, -c]
    command: ["sh /init-cluster /cluster 172.29.70.11 172.29.70.12 172.29.70.13 && chown -R 65532:65532 /cluster"]
    volumes:
      - ./init-cluster:/init-cluster:ro
      - admin:/cluster/admin
      - node1:/cluster/node1
      - node2:/cluster/node2
      - node3:/cluster/node3
  node1:
    <<: *node
    networks: {default: {ipv4_address: 172.29.70.11}}
    ports: ["127.0.0.1:7000:7000"]
    volumes: ["node1:/var/lib/shiftkv"]
  node2:
    <<: *node
    networks: {default: {ipv4_address: 172.29.70.12}}
    ports: ["127.0.0.1:7003:7000"]
    volumes: ["node2:/var/lib/shiftkv"]
  node3:
    <<: *node
    networks: {default: {ipv4_address: 172.29.70.13}}
    ports: ["127.0.0.1:7006:7000"]
    volumes: ["node3:/var/lib/shiftkv"]
  cli:
    <<: *image
    profiles: [cli]
    environment:
      SHIFTKV_ENDPOINTS: http://172.29.70.11:7000,http://172.29.70.12:7000,http://172.29.70.13:7000
      SHIFTKV_ADMIN_URL: http://172.29.70.11:7002,http://172.29.70.12:7002,http://172.29.70.13:7002
      SHIFTKV_TOKEN_FILE: /var/lib/shiftkv/token
      SHIFTKV_ALLOW_PLAINTEXT_TOKENS: "true"
    volumes: ["admin:/var/lib/shiftkv:ro"]

networks:
  default:
    ipam:
      config: [{subnet: 172.29.70.0/24}]

volumes:
  admin:
  node1:
  node2:
  node3:
