# A node of the primary site. Only `node` differs between the nodes of one site.
site: frankfurt
node: frankfurt-1
nodes:
  - {name: frankfurt-1, host: fra1.example.com, rpcPort: 7400, raftPort: 7401}
  - {name: frankfurt-2, host: fra2.example.com, rpcPort: 7400, raftPort: 7401}
  - {name: frankfurt-3, host: fra3.example.com, rpcPort: 7400, raftPort: 7401}
dataDirectory: /var/lib/legate
certificateDirectory: certificates
http:
  host: 0.0.0.0
  port: 8080
  healthPort: 8081
  publicUrl: https://git-fra.example.com
  behindTlsProxy: true
  tls: {certificate: certificates/node.pem, privateKey: certificates/node.key}
ssh:
  host: 0.0.0.0
  port: 2222
  publicUrl: ssh://git@git-fra.example.com:2022
catalog:
  firstAdmin: {login: admin, tokenFile: admin-token}
  webhookAllowList: [jenkins-fra.example.com]
cluster:
  # Shared by the nodes of this site, and in no snapshot of their disks.
  witnessDirectory: /mnt/legate-witness
federation:
  sites: [frankfurt]
